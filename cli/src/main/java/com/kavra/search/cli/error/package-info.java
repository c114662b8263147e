/** Failures that the command reports in one line. */
@NullMarked
package com.kavra.search.cli.error;

import org.jspecify.annotations.NullMarked;
