/** An operator's recovery of groups that have permanently lost their majority. */
@NullMarked
package com.kavra.search.cluster.recovery;

import org.jspecify.annotations.NullMarked;
