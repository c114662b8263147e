/** The HTTP/1.1 server: connections, and the life of a request on one. */
@NullMarked
package com.kavra.search.server.http.connection;

import org.jspecify.annotations.NullMarked;
