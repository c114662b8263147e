/** Points in time: snapshots that outlive a search, so that its pages read one state. */
@NullMarked
package com.kavra.search.cluster.search.pointintime;

import org.jspecify.annotations.NullMarked;
