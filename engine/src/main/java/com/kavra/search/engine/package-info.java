/** The contract of one replica's storage: writes, snapshots, checkpoints and partition transfer. */
@NullMarked
package com.kavra.search.engine;

import org.jspecify.annotations.NullMarked;
