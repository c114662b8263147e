/** Writing and loading checkpoints and partition exports. */
@NullMarked
package com.kavra.search.engine.storage.checkpoint;

import org.jspecify.annotations.NullMarked;
