/** A blocking client for the REST API. It shares no code with the server. */
@NullMarked
package com.kavra.search.client;

import org.jspecify.annotations.NullMarked;
