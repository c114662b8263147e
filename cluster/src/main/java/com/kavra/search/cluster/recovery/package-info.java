/** An operator's recovery of groups that have lost their majority for good. */
@NullMarked
package com.kavra.search.cluster.recovery;

import org.jspecify.annotations.NullMarked;
