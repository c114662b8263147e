package com.kavra.search.testing;

import com.google.common.io.Closer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A SeaweedFS process on loopback, with an S3 service and one bucket. Needs {@code weed} on PATH.
 */
public final class SeaweedFs implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final String REGION = "us-east-1";
  public static final String ACCESS_KEY = "KAVRATESTACCESSKEY";
  public static final String SECRET_KEY = "kavra-test-secret-0123456789";

  private static final String HOST = "127.0.0.1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final Map<String, Integer> portsByOption = new HashMap<>();
  private final Process process;

  /** Returns false if the program is missing, except in CI, where its tests must not be skipped. */
  public static boolean shouldRunTests() {
    return Programs.findOnPath("weed").isPresent() || System.getenv("CI") != null;
  }

  private SeaweedFs(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    writeCredentials(SECRET_KEY);
    Path identities =
        Files.writeString(
            directory.resolve("identities.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-dir=" + directory,
                "-ip=" + HOST,
                "-ip.bind=" + HOST,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1000",
                "-volume.max=30",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities));
    allocatePorts();
    portsByOption.forEach((option, port) -> command.add("-" + option + "=" + port));
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile().toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Returns when the bucket accepts writes. */
  public static SeaweedFs start(Path directory) throws IOException, InterruptedException {
    SeaweedFs server = new SeaweedFs(directory);
    long startNanos = System.nanoTime();
    while (!server.tryCreateBucket()) {
      if (!server.process.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        server.close();
        throw new IOException("SeaweedFS did not start:\n" + Files.readString(server.getLogFile()));
      }
      Thread.sleep(100);
    }
    return server;
  }

  public URI getEndpoint() {
    return getUri("s3.port");
  }

  public Path getCredentialsFile() {
    return directory.resolve("credentials.properties");
  }

  /** Replaces the clients' credentials. The server accepts only {@link #SECRET_KEY}. */
  public void writeCredentials(String secretKey) throws IOException {
    Files.writeString(
        getCredentialsFile(), "access_key=%s\nsecret_key=%s\n".formatted(ACCESS_KEY, secretKey));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    // SeaweedFS has no option for the directory of these sockets.
    portsByOption.forEach(
        (option, port) ->
            new File("/tmp/seaweedfs-%s-%d.sock".formatted(option.replace(".port.", "-"), port))
                .delete());
  }

  private void allocatePorts() throws IOException {
    try (Closer sockets = Closer.create()) {
      for (String service : List.of("master", "volume", "filer", "s3")) {
        for (String option : List.of(service + ".port", service + ".port.grpc")) {
          portsByOption.put(
              option,
              sockets
                  .register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()))
                  .getLocalPort());
        }
      }
    }
  }

  /** A bucket is a directory of the filer, which creates it with its first file. */
  private boolean tryCreateBucket() throws InterruptedException {
    HttpRequest write =
        HttpRequest.newBuilder(getUri("filer.port").resolve("/buckets/" + BUCKET + "/ready"))
            .timeout(START_TIMEOUT)
            .PUT(HttpRequest.BodyPublishers.ofString("ready"))
            .build();
    HttpRequest probe =
        HttpRequest.newBuilder(getEndpoint().resolve("/status")).timeout(START_TIMEOUT).build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(probe, HttpResponse.BodyHandlers.discarding()).statusCode() == 200
          && client.send(write, HttpResponse.BodyHandlers.discarding()).statusCode() == 201;
    } catch (IOException _) {
      return false;
    }
  }

  private URI getUri(String portOption) {
    return URI.create("http://" + HOST + ":" + portsByOption.get(portOption));
  }

  private Path getLogFile() {
    return directory.resolve("weed.log");
  }
}
