/** Endpoints for indices, mappings, settings, aliases and text analysis. */
@NullMarked
package com.kavra.search.server.rest.index;

import org.jspecify.annotations.NullMarked;
