/** The read-only web console. */
@NullMarked
package com.kavra.search.server.console;

import org.jspecify.annotations.NullMarked;
