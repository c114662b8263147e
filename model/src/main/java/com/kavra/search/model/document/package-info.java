/** Write requests, their outcomes, and documents parsed against a mapping. */
@NullMarked
package com.kavra.search.model.document;

import org.jspecify.annotations.NullMarked;
