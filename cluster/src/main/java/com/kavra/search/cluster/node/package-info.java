/** The composition root of one node's protocol code. No other package of the module uses it. */
@NullMarked
package com.kavra.search.cluster.node;

import org.jspecify.annotations.NullMarked;
