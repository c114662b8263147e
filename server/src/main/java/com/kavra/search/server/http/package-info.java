/** What an endpoint sees of HTTP: routes, requests, responses, limits and access control. */
@NullMarked
package com.kavra.search.server.http;

import org.jspecify.annotations.NullMarked;
