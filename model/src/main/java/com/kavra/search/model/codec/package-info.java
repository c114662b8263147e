/** Binary and JSON encodings for messages, log records and stored state. */
@NullMarked
package com.kavra.search.model.codec;

import org.jspecify.annotations.NullMarked;
