package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records the calls that can block in a real node, and finds none on an event loop. */
final class EventLoopIT {
  private static final Pattern EVENT_LOOP_NAME = Pattern.compile("(http|transport)-\\d+-\\d+");

  /** Every operation of {@code java.nio.file} on a path calls {@code copyToNativeBuffer}. */
  private static final List<String> BLOCKING_METHODS =
      List.of(
          "sun.nio.fs.UnixNativeDispatcher::copyToNativeBuffer",
          "sun.nio.ch.FileChannelImpl::read",
          "sun.nio.ch.FileChannelImpl::write",
          "sun.nio.ch.FileChannelImpl::force",
          "java.io.File::getUsableSpace",
          "java.io.FileOutputStream::write",
          "java.net.InetAddress::getAllByName",
          "java.lang.Thread::sleep",
          "java.util.concurrent.CompletableFuture::waitingGet",
          "java.util.concurrent.CompletableFuture::timedGet");

  @Test
  void eventLoopsMakeNoBlockingCall(@TempDir Path directory) throws IOException {
    Path recording = directory.resolve("calls.jfr");
    try (TestCluster cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            2,
            Map.of("path.repo", directory.resolve("repository").toString()))) {
      runJcmd(cluster.getNode(0), "JFR.start method-trace=" + String.join(";", BLOCKING_METHODS));
      sendRequests(cluster.getClient(0), "first");
      sendRequests(cluster.getClient(1), "second");
      runJcmd(cluster.getNode(0), "JFR.dump filename=" + recording);
    }

    List<RecordedEvent> calls =
        RecordingFile.readAllEvents(recording).stream()
            .filter(event -> event.getEventType().getName().equals("jdk.MethodTrace"))
            .toList();
    assertThat(calls).isNotEmpty();
    assertThat(
            calls.stream()
                .filter(EventLoopIT::isOnEventLoop)
                .map(EventLoopIT::listFrames)
                .distinct())
        .filteredOn(frames -> frames.stream().noneMatch(frame -> frame.endsWith("<clinit>")))
        .isEmpty();
  }

  private static void runJcmd(LocalNode node, String command) throws IOException {
    String executable = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String pid = Long.toString(node.findProcess().orElseThrow().pid());
    assertThat(new ProcessBuilder(executable, pid, command).start().onExit().join().exitValue())
        .isZero();
  }

  private static void sendRequests(RestClient client, String index) {
    String requests =
        """
        PUT /@ {}
        PUT /@/_doc/1 {"title":"oak table","price":1}
        POST /@/_update/1 {"doc":{"price":2}}
        GET /@/_doc/1
        POST /@/_search {"query":{"match":{"title":"oak"}}}
        PUT /@/_settings {"search.slowlog.threshold.query.warn":"0ms"}
        POST /@/_search?scroll=1m {"sort":"price"}
        POST /@/_analyze {"analyzer":"english","text":"tables"}
        PUT /@/_alias/@-alias
        PUT /_snapshot/@ {"type":"fs","settings":{"location":"@"}}
        PUT /_snapshot/@/one?wait_for_completion=true {"indices":"@"}
        GET /_snapshot/@/_all
        POST /@/_delete_by_query {"query":{"match_all":{}}}
        DELETE /@
        POST /_snapshot/@/one/_restore?wait_for_completion=true {}
        DELETE /_snapshot/@/one
        GET /_stats
        GET /_cat/nodes
        GET /_cluster/health
        GET /_kavra/cluster
        GET /_kavra/cluster/stats
        GET /_kavra/stats
        GET /metrics""";
    for (String request : requests.replace("@", index).lines().toList()) {
      String[] parts = request.split(" ", 3);
      RestResponse response =
          client.send(
              parts[0], parts[1], BodyPublishers.ofString(parts.length > 2 ? parts[2] : ""));
      assertThat(response.status()).as("%s: %s", request, response.body()).isIn(200, 201);
    }
  }

  private static boolean isOnEventLoop(RecordedEvent event) {
    return event.getThread() != null
        && EVENT_LOOP_NAME.matcher(event.getThread().getJavaName()).matches();
  }

  private static List<String> listFrames(RecordedEvent event) {
    return event.getStackTrace().getFrames().stream()
        .map(frame -> frame.getMethod().getType().getName() + "." + frame.getMethod().getName())
        .toList();
  }
}
