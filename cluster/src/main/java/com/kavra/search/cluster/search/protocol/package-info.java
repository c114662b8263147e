/** The envelope that every read sub-request and its reply share. */
@NullMarked
package com.kavra.search.cluster.search.protocol;

import org.jspecify.annotations.NullMarked;
