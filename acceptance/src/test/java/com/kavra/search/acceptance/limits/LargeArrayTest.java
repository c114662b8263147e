package com.kavra.search.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.client.RestClient;
import com.kavra.search.scheduler.OutOfMemoryHandler;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.workers.CoreScheduler;
import com.kavra.search.server.http.AccessPolicy;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.RestHandler;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.http.connection.HttpServer;
import com.kavra.search.testing.SmallHeapProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the JVM options of a node, an array that does not fit gets 429 on every HTTP thread. */
final class LargeArrayTest {
  private static final int ARRAY_LENGTH = 1 << 28;

  @ParameterizedTest
  @ValueSource(strings = {"dedicated-node.options", "shared-node.options"})
  void serverRefusesTheRequestAndContinues(String optionsFile) throws Exception {
    Path directory = Path.of(System.getProperty("kavra.home"), "config");
    SmallHeapProcess.runMainWithOptions(
        Requests.class,
        256,
        List.of("@" + directory.resolve("jvm.options"), "@" + directory.resolve(optionsFile)));
  }

  static final class Requests {
    public static void main(String[] arguments) throws IOException {
      OutOfMemoryHandler.install();
      Router router = new Router();
      RestHandler handler = _ -> RestResponse.ofValue(new long[ARRAY_LENGTH].length).toFuture();
      for (Role role : List.of(Role.SEARCH, Role.WRITE, Role.ADMIN)) {
        router.register(Route.of(role, "POST", "/" + role.name()).withBody(), handler);
      }
      router.register(
          Route.of(Role.SEARCH, "GET", "/rendering"),
          _ ->
              RestResponse.ofJson(200, json -> json.writeNumber(new long[ARRAY_LENGTH].length))
                  .toFuture());
      InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      try (CoreScheduler scheduler = CoreScheduler.start(SchedulerConfig.createDefault());
          HttpServer server =
              HttpServer.start(
                  HttpServerConfig.of(address, AccessPolicy.LOCAL),
                  router,
                  scheduler,
                  new ResponseCounts())) {
        RestClient client = RestClient.create("http://127.0.0.1:" + server.getAddress().getPort());
        // The length of the body selects the event loop, a worker, or an executor for writes.
        for (int length : List.of(10, 100_000, 2_000_000)) {
          for (String path : List.of("/SEARCH", "/WRITE", "/ADMIN")) {
            assertRefused(client.post(path, "{}" + " ".repeat(length)).body());
          }
        }
        assertRefused(client.get("/rendering").body());
      }
    }

    private static void assertRefused(String body) {
      assertThat(body).contains("more memory than the node has free", "429");
    }
  }
}
