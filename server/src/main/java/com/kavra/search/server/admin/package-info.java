/** The {@code /_kavra/} endpoints that show and change placement. */
@NullMarked
package com.kavra.search.server.admin;

import org.jspecify.annotations.NullMarked;
