/** Tables of the term statistics that scoring needs. */
@NullMarked
package com.kavra.search.engine.search.statistics;

import org.jspecify.annotations.NullMarked;
