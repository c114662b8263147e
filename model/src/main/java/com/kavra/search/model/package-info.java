/** Identifiers and errors that every module shares. */
@NullMarked
package com.kavra.search.model;

import org.jspecify.annotations.NullMarked;
