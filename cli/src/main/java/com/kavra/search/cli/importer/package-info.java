/** Reads JSON and CSV files and writes their rows to an index. */
@NullMarked
package com.kavra.search.cli.importer;

import org.jspecify.annotations.NullMarked;
