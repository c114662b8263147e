package com.kavra.search.cli;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code kavra recover}. */
@Command(
    name = "recover",
    description = "Continues from the remaining copies after most of a group's disks are lost.")
final class RecoverCommand implements Callable<Integer> {
  private static final String PATH = "/_kavra/recovery";
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(30);

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--confirm",
      paramLabel = "CODE",
      description = "The plan's code, instead of typing it.")
  private @Nullable String confirmationCode;

  @Override
  public Integer call() throws IOException {
    RestClient client = connection.createClient();
    JsonNode plan = client.get(PATH).requireSuccess();
    if (!plan.has("confirmation_code")) {
      System.out.println("Every group has a majority. There is nothing to recover.");
      return ExitCode.OK;
    }
    printPlan(plan);
    String expectedCode = plan.get("confirmation_code").asString();
    if (!expectedCode.equals(
        confirmationCode != null ? confirmationCode : promptForCode(expectedCode))) {
      throw new CommandException(
          "nothing was changed: the confirmation code of this plan is " + expectedCode);
    }
    client
        .withTimeout(RECOVERY_TIMEOUT)
        .post(PATH + "?confirm=" + expectedCode, "")
        .requireSuccess();
    List<String> closedGroups =
        client
            .get(PATH)
            .requireSuccess()
            .path("groups")
            .valueStream()
            .map(group -> group.get("group").asString())
            .toList();
    System.out.println(
        closedGroups.isEmpty()
            ? "Recovered. Each of these groups has one copy until the cluster has made more."
            : "The recovery has ended, but these groups stay closed: %s. Run the command again to see their state."
                .formatted(closedGroups));
    return ExitCode.OK;
  }

  private static void printPlan(JsonNode plan) {
    System.out.println(
        plan.get("groups").isEmpty()
            ? "Every group has a majority, but an earlier recovery is unfinished."
            : "These groups have no majority:");
    for (JsonNode group : plan.get("groups")) {
      System.out.printf(
          "  %s: voters %s, survivors %s%n    %s%n",
          group.get("group").asString(),
          group.get("voters"),
          group.get("survivors"),
          group.get("loss").asString());
    }
    if (plan.has("remaining_nodes")) {
      System.out.printf(
          "These nodes remain: %s%n  If a running node with its disk is missing, run the command against that node instead.%n",
          plan.get("remaining_nodes"));
    }
    if (plan.has("warning")) {
      System.out.printf(
          "These nodes do not answer, and will be expelled: %s%n  %s%n",
          plan.get("expelled_nodes"), plan.get("warning").asString());
    }
  }

  private static String promptForCode(String expectedCode) {
    return Objects.requireNonNullElse(
            IO.readln("Type %s to accept the loss: ".formatted(expectedCode)), "")
        .strip();
  }
}
