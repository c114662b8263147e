/** Results as JSON, Markdown and SVG. */
@NullMarked
package com.kavra.search.benchmark.report;

import org.jspecify.annotations.NullMarked;
