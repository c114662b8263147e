package com.kavra.search.benchmark.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Writes {@code result.json}, {@code report.md} and the plots into a directory. */
public final class ReportWriter {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  private ReportWriter() {}

  public static void writeReport(BenchmarkReport report, Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    MAPPER.writeValue(outputDirectory.resolve("result.json"), report);
    StringBuilder markdown = new StringBuilder(TextReport.formatMarkdown(report));
    for (Map.Entry<String, String> plot : Plots.renderPlots(report).entrySet()) {
      Files.writeString(outputDirectory.resolve(plot.getKey()), plot.getValue());
      markdown.append("%n![%1$s](%1$s)%n".formatted(plot.getKey()));
    }
    Files.writeString(outputDirectory.resolve("report.md"), markdown);
  }
}
