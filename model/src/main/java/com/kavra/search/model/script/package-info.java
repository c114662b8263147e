/**
 * Compiles and executes a loop-free subset of Painless. Every result, error and work charge is a
 * pure function of the program and its inputs, and so a part of the log's format.
 */
@NullMarked
package com.kavra.search.model.script;

import org.jspecify.annotations.NullMarked;
