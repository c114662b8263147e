package com.kavra.search.acceptance.faults.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Everything that the clients of one index sent and received.
 *
 * @param invalidResponses responses that the API never allows, such as a 400 for a valid request
 */
public record History(List<Write> writes, List<Read> reads, List<String> invalidResponses) {
  /** Returns the number of reads, and of writes by outcome. */
  public String summarize() {
    var outcomeCounts =
        writes.stream().collect(groupingBy(Write::outcome, TreeMap::new, counting()));
    return "%d reads, %d writes %s".formatted(reads.size(), writes.size(), outcomeCounts);
  }

  /** Writes one line for each operation. */
  public void save(Path file) throws IOException {
    Stream<String> readLines =
        reads.stream()
            .map(
                read ->
                    "%s: %d %s %s".formatted(read, read.total(), read.brandCounts(), read.hits()));
    Stream<String> lines = Stream.concat(writes.stream().map(Write::toString), readLines);
    Files.write(file, lines.toList());
  }
}
