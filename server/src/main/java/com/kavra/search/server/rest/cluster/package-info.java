/** Endpoints that describe the cluster: the root document, health and the {@code _cat} tables. */
@NullMarked
package com.kavra.search.server.rest.cluster;

import org.jspecify.annotations.NullMarked;
