/** The OpenSearch-compatible endpoints, one sub-package for each area, and what they share. */
@NullMarked
package com.kavra.search.server.rest;

import org.jspecify.annotations.NullMarked;
