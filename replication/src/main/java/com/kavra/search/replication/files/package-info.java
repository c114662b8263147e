/** Throttled, checksummed and resumable file copies between nodes. */
@NullMarked
package com.kavra.search.replication.files;

import org.jspecify.annotations.NullMarked;
