/** The {@code kavra} command and its subcommands. */
@NullMarked
package com.kavra.search.cli;

import org.jspecify.annotations.NullMarked;
