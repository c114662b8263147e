/** Locations, regions and distances as documents and requests write them. */
@NullMarked
package com.kavra.search.model.geo;

import org.jspecify.annotations.NullMarked;
