package com.kavra.search.replication.files;

import java.nio.file.Path;
import java.util.List;

/**
 * Files that stay unchanged on disk until they are released.
 *
 * @param fileNames relative to {@code directory}, with {@code /} between path segments
 * @param releaseAction run once, when the files are no longer shared
 */
public record FileSet(Path directory, List<String> fileNames, Runnable releaseAction) {}
