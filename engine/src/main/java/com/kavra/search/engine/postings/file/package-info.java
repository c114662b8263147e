/**
 * Mapped files of records and lines, whose checksums are verified at every read. See
 * journal/postings-checksums.md.
 */
@NullMarked
package com.kavra.search.engine.postings.file;

import org.jspecify.annotations.NullMarked;
