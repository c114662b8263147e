package com.kavra.search.server.warmup;

import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.model.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file of searches from which a node warms up if no peer has any, as after a crash of the whole
 * cluster. Losing it costs only time, so its errors are logged. Not thread-safe.
 */
final class StoredSearches {

  private static final Logger LOGGER = LoggerFactory.getLogger(StoredSearches.class);

  /** Limits how long the texts of users stay on the disk of an idle node. */
  static final Duration MAX_AGE = Duration.ofDays(1);

  private final StateFile<SearchSample> file;

  StoredSearches(Path dataDirectory) {
    file =
        new StateFile<>(
            dataDirectory.resolve("recent-searches"), Codec.ofRecord(SearchSample.class));
  }

  SearchSample readSample() {
    deleteIfExpired();
    try {
      return file.read();
    } catch (CorruptStateException | UncheckedIOException e) {
      LOGGER.debug("No stored searches can be read", e);
      return SearchSample.EMPTY;
    }
  }

  /** Omits the compiled requests, whose format belongs to this release. */
  void writeSample(SearchSample sample) {
    List<SearchSample.Search> bodies =
        sample.listSearchesWithJson().stream()
            .map(search -> SearchSample.Search.ofBody(search.indexName(), search.json()))
            .toList();
    try {
      file.replace(new SearchSample(bodies, sample.searchesPerSecond()));
    } catch (UncheckedIOException e) {
      LOGGER.info("Cannot store the recent searches: {}", e.toString());
    }
  }

  void deleteIfExpired() {
    try {
      if (Files.exists(file.path())
          && Files.getLastModifiedTime(file.path())
              .toInstant()
              .plus(MAX_AGE)
              .isBefore(Instant.now())) {
        Files.delete(file.path());
      }
    } catch (IOException e) {
      LOGGER.info("Cannot delete the expired searches: {}", e.toString());
    }
  }
}
