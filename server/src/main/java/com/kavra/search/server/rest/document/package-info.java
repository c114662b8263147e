/** Endpoints that write and read documents by id, singly and in bulk. */
@NullMarked
package com.kavra.search.server.rest.document;

import org.jspecify.annotations.NullMarked;
