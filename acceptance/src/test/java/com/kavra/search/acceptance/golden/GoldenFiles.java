package com.kavra.search.acceptance.golden;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The goldens, as {@code goldens/version-N/NAME.jsonl}. Those of a released version never change.
 */
public final class GoldenFiles {
  private static final Path ROOT =
      Path.of(
          System.getProperty("kavra.project.directory"), "acceptance/src/test/resources/goldens");

  private GoldenFiles() {}

  public static List<String> readInputs(String fileName) throws IOException {
    return Files.readAllLines(ROOT.resolve("inputs").resolve(fileName));
  }

  /** Returns the goldens of {@code name} from all versions, oldest first. */
  static <T> List<T> readGoldens(String name, Class<T> type) throws IOException {
    List<T> goldens = new ArrayList<>();
    for (int version = 1; version <= FeatureVersion.LATEST.getNumber(); version++) {
      if (Files.exists(getPath(version, name))) {
        Files.readAllLines(getPath(version, name))
            .forEach(line -> goldens.add(Json.MAPPER.readValue(line, type)));
      }
    }
    return goldens;
  }

  /** Fails, or with {@code -Dgoldens.record} appends {@code golden} to the latest version. */
  static void addGolden(String name, Object golden, Object unlistedContent) throws IOException {
    assertThat(Boolean.getBoolean("goldens.record"))
        .withFailMessage(
            "%s has no golden for %s. Use that only from the latest feature version on, then run [bin/test --long GoldenFormatTest -Dgoldens.record]",
            name, unlistedContent)
        .isTrue();
    Path path = getPath(FeatureVersion.LATEST.getNumber(), name);
    Files.createDirectories(path.getParent());
    Files.writeString(
        path,
        Json.MAPPER.writeValueAsString(golden) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private static Path getPath(int version, String name) {
    return ROOT.resolve("version-" + version).resolve(name + ".jsonl");
  }
}
