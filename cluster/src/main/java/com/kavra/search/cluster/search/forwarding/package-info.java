/** Decides which node coordinates the searches that clients send to a node of a wide cluster. */
@NullMarked
package com.kavra.search.cluster.search.forwarding;

import org.jspecify.annotations.NullMarked;
