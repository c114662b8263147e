package com.kavra.search.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs the training command of docs/guide/ranking.md with XGBoost. {@link GuideIT} sends the
 * requests of that page.
 */
final class RankingGuideIT {
  private static final Pattern NDCG =
      Pattern.compile("model ([\\d.]+), feature \\[title] alone ([\\d.]+)");

  @TempDir private Path directory;
  private ApiTarget target;
  private String page;

  @BeforeEach
  void defineFeatures() throws IOException {
    assumeTrue(System.getProperty("xgboost.python") != null, "-Dxgboost.python is not set");
    page = Files.readString(ApiTarget.getProjectDirectory().resolve("docs/guide/ranking.md"));
    target = ApiTarget.open(directory.resolve("cluster"), 1);
    target
        .client()
        .put(
            "/shop",
            "{\"settings\":{\"number_of_shards\":3},\"mappings\":{\"properties\":{\"price\":{\"type\":\"double\"},\"popularity\":{\"type\":\"integer\"}}}}")
        .requireSuccess();
    target
        .client()
        .post("/_ltr/_featureset/shop", findInPage("(?s)POST /_ltr/_featureset/shop\n(.*?)```"))
        .requireSuccess();
  }

  @AfterEach
  void stopCluster() {
    if (target != null) {
      target.close();
    }
  }

  @Test
  void modelLearnsWhatTheJudgementsPrefer() throws IOException, InterruptedException {
    Random random = new Random(1);
    List<ObjectNode> listings = new ArrayList<>();
    StringBuilder judgements = new StringBuilder("query,docid,rating\n");
    for (int id = 0; id < 600; id++) {
      int popularity = random.nextInt(100);
      listings.add(
          Json.MAPPER
              .createObjectNode()
              .put("id", "" + id)
              .put("title", "kind" + id % 20 + " item".repeat(random.nextInt(5)))
              .put("popularity", id % 9 == 0 ? null : popularity));
      judgements.append("kind%d,%d,%d\n".formatted(id % 20, id, id % 9 == 0 ? 1 : popularity / 25));
    }

    MatchResult ndcg =
        trainModel(listings, Files.writeString(directory.resolve("judgements.csv"), judgements));

    assertThat(Double.parseDouble(ndcg.group(1))).isGreaterThan(0.95);
    assertThat(Double.parseDouble(ndcg.group(2))).isLessThan(0.7);
  }

  @Test
  void modelRanksIcecatProductsBetterThanTheirTitles() throws IOException, InterruptedException {
    List<ObjectNode> listings =
        IcecatIndex.readProducts().stream()
            .map(
                product ->
                    ((ObjectNode) product)
                        .set("description", product.get("short_description"))
                        .retain("id", "title", "description", "price"))
            .toList();

    MatchResult ndcg =
        trainModel(
            listings,
            IcecatIndex.requireDataDirectory().resolve("icecat/Broad_Query_Set_rated.csv"));

    assertThat(Double.parseDouble(ndcg.group(1))).isGreaterThan(Double.parseDouble(ndcg.group(2)));
  }

  private MatchResult trainModel(List<ObjectNode> listings, Path judgements)
      throws IOException, InterruptedException {
    for (List<ObjectNode> batch : Lists.partition(listings, IcecatIndex.BULK_SIZE)) {
      IcecatIndex.sendBulk(
          target.client(),
          "shop",
          batch.stream()
              .map(
                  listing -> "{\"index\":{\"_id\":%s}}\n%s\n".formatted(listing.get("id"), listing))
              .collect(Collectors.joining()));
    }
    List<String> command = new ArrayList<>(List.of(System.getProperty("xgboost.python")));
    command.addAll(Splitter.on(' ').splitToList(findInPage("```sh\n(.*) judgements.csv")));
    command.addAll(List.of("--url", target.client().baseUrl(), judgements.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(ApiTarget.getProjectDirectory().toFile())
            .redirectErrorStream(true);
    builder.environment().put("OMP_NUM_THREADS", "1");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    System.out.print(output);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).endsWith("scores and XGBoost's: 0\n");
    return NDCG.matcher(output).results().findFirst().orElseThrow();
  }

  private String findInPage(String pattern) {
    return Pattern.compile(pattern).matcher(page).results().findFirst().orElseThrow().group(1);
  }
}
