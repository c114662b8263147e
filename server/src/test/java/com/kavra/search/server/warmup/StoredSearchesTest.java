package com.kavra.search.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.query.SearchSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoredSearchesTest {

  private static final byte[] BODY = "{\"size\":1}".getBytes(UTF_8);

  @TempDir Path directory;

  @BeforeEach
  void writeSample() {
    new StoredSearches(directory)
        .writeSample(new SearchSample(List.of(SearchSample.Search.ofBody("listings", BODY)), 2000));
  }

  @Test
  void nextStartReadsTheSample() {
    SearchSample sample = new StoredSearches(directory).readSample();

    assertThat(sample.searchesPerSecond()).isEqualTo(2000);
    assertThat(sample.searches())
        .singleElement()
        .extracting(SearchSample.Search::indexName, SearchSample.Search::json)
        .containsExactly("listings", BODY);
  }

  @Test
  void ignoresADamagedFile() throws IOException {
    byte[] content = Files.readAllBytes(getFile());
    content[content.length - 1] ^= 1;
    Files.write(getFile(), content);

    assertThat(new StoredSearches(directory).readSample().searches()).isEmpty();
  }

  @Test
  void deletesAnExpiredFile() throws IOException {
    Files.setLastModifiedTime(
        getFile(), FileTime.from(Instant.now().minus(StoredSearches.MAX_AGE).minusSeconds(1)));

    assertThat(new StoredSearches(directory).readSample().searches()).isEmpty();
    assertThat(getFile()).doesNotExist();
  }

  private Path getFile() {
    return directory.resolve("recent-searches");
  }
}
