/** The HTTP/1.1 server: connections, routing, limits and access control. It knows no endpoint. */
@NullMarked
package com.kavra.search.server.http;

import org.jspecify.annotations.NullMarked;
