/** Evaluates search scripts and random scores on the documents of a leaf. */
@NullMarked
package com.kavra.search.engine.search.script;

import org.jspecify.annotations.NullMarked;
