/** A small client for the REST API. */
@NullMarked
package com.kavra.search.cli.client;

import org.jspecify.annotations.NullMarked;
