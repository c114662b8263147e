/** What buffer chunks and segments have in common. */
@NullMarked
package com.kavra.search.engine.leaf;

import org.jspecify.annotations.NullMarked;
