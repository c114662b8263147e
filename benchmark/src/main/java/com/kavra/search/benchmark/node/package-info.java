/** Measures one node process under the transport messages of a full-size cluster. */
@NullMarked
package com.kavra.search.benchmark.node;

import org.jspecify.annotations.NullMarked;
