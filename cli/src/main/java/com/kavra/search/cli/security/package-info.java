/** Generates certificates and API keys. */
@NullMarked
package com.kavra.search.cli.security;

import org.jspecify.annotations.NullMarked;
