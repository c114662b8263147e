/** The passes of one search over one leaf, each of which runs in steps of tens of microseconds. */
@NullMarked
package com.kavra.search.engine.search.pass;

import org.jspecify.annotations.NullMarked;
