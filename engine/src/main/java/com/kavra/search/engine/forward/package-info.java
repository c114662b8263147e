/** The forward index: the terms of each document of a short text field, by position. */
@NullMarked
package com.kavra.search.engine.forward;

import org.jspecify.annotations.NullMarked;
