/** The configuration of a node process, and the wiring of its components. */
@NullMarked
package com.kavra.search.server.node;

import org.jspecify.annotations.NullMarked;
