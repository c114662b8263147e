/** The replica's side of a read: barrier, snapshot and partition cover (I5, I6). */
@NullMarked
package com.kavra.search.cluster.search.serving;

import org.jspecify.annotations.NullMarked;
