/** File fault injection, for tests in one process and for whole node processes. */
@NullMarked
package com.kavra.search.testing;

import org.jspecify.annotations.NullMarked;
