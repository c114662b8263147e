package com.kavra.search.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Stopwatch;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.transport.TransportException.Reason;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

final class NettyTransportTest {
  private static final Codec<String> TEXT =
      Codec.of(BinaryWriter::writeString, BinaryReader::readString);
  private static final MessageType<String, String> ECHO = new MessageType<>("echo", TEXT, TEXT);
  private static final OneWayMessageType<String> NOTICE = new OneWayMessageType<>("notice", TEXT);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final NodeId CLIENT = new NodeId(1);
  private static final NodeId SERVER = new NodeId(2);

  private final List<NettyTransport> transports = new ArrayList<>();
  private final InetSocketAddress serverAddress = findFreeAddress();

  /** Below 8 cores, all lanes share one event loop. */
  private int coreCount = 8;

  @AfterEach
  void closeTransports() {
    transports.forEach(NettyTransport::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void matchesConcurrentRequestsOfAllSizesWithTheirResponses(int nodeCoreCount) throws IOException {
    coreCount = nodeCoreCount;
    startServer(null).register(ECHO, (sender, text) -> completedFuture(sender + text));
    NettyTransport client = startClient(null);
    List<String> requests =
        IntStream.range(0, 2000).mapToObj(i -> i + "x".repeat(i == 7 ? 5_000_000 : i)).toList();

    List<CompletableFuture<String>> responses =
        requests.parallelStream().map(text -> client.send(SERVER, ECHO, text, TIMEOUT)).toList();

    for (int i = 0; i < requests.size(); i++) {
      assertThat(responses.get(i).join()).isEqualTo(CLIENT + requests.get(i));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "QUORUM, false, 8, quorum",
    "WRITE, false, 8, write",
    "QUORUM, true, 8, quorum",
    "WRITE, false, 2, transport-\\d",
    "QUORUM, true, 2, transport-\\d"
  })
  void laneDeliversEveryMessageInOrderOnOneThread(
      Lane lane,
      boolean usesTls,
      int nodeCoreCount,
      String threadNamePattern,
      @TempDir Path directory)
      throws Exception {
    coreCount = nodeCoreCount;
    X509Bundle authority = createAuthority();
    TlsFiles tlsFiles = usesTls ? issueCertificate(directory, authority, authority) : null;
    OneWayMessageType<String> append = new OneWayMessageType<>("append", lane, TEXT);
    MessageType<String, String> read = new MessageType<>("read", lane, TEXT, TEXT);
    StringBuilder received = new StringBuilder();
    Set<String> threadNames = ConcurrentHashMap.newKeySet();
    NettyTransport server = startServer(tlsFiles);
    server.registerOneWay(
        append,
        (_, text) -> {
          received.append(text);
          threadNames.add(Thread.currentThread().getName());
        });
    server.register(read, (_, _) -> completedFuture(received.toString()));
    NettyTransport client = startClient(tlsFiles);
    List<String> texts = IntStream.range(0, 2000).mapToObj(i -> i + "x".repeat(i)).toList();

    texts.forEach(text -> client.sendOneWay(SERVER, append, text));

    assertThat(client.send(SERVER, read, "", TIMEOUT).join()).isEqualTo(String.join("", texts));
    assertThat(threadNames).singleElement().asString().containsPattern("(?i)" + threadNamePattern);
  }

  /** The responses are queued in one task of the event loop, before it can write any. */
  @Test
  void countsTheMessagesAndSocketWritesOfEachSender() throws IOException {
    NettyTransport server = startServer(null);
    server.register(ECHO, (_, text) -> completedFuture(text.repeat(10)));
    NettyTransport client = startClient(null);

    client.send(SERVER, ECHO, "x".repeat(100), TIMEOUT).join();
    client.send(SERVER, ECHO, "x".repeat(100), TIMEOUT).join();

    var requests = client.getMessageCounts().getCountsByTypeName().get(ECHO.name());
    var responses = server.getMessageCounts().getCountsByTypeName().get(ECHO.name());
    assertThat(requests.messageCount().sum()).isEqualTo(2);
    assertThat(requests.byteCount().sum()).isBetween(200L, 250L);
    assertThat(responses.byteCount().sum()).isBetween(2000L, 2050L);
    assertThat(server.getMessageCounts().getSocketWriteCount()).isEqualTo(2);
  }

  @Test
  void responseThatFillsTheSendQueueDoesNotCloseItsConnection() throws IOException {
    List<Runnable> completions = new ArrayList<>();
    startServer(null)
        .register(
            ECHO,
            (_, length) -> {
              CompletableFuture<String> response = new CompletableFuture<>();
              completions.add(() -> response.complete("x".repeat(Integer.parseInt(length))));
              if (completions.size() == 4) {
                completions.forEach(Runnable::run);
              }
              return response;
            });
    NettyTransport client = startClient(null);

    CompletableFuture<String> filling = client.send(SERVER, ECHO, "40000000", TIMEOUT);
    CompletableFuture<String> large = client.send(SERVER, ECHO, "1000000", TIMEOUT);
    CompletableFuture<String> small = client.send(SERVER, ECHO, "1", TIMEOUT);
    client.send(SERVER, ECHO, "0", TIMEOUT).join();

    assertThat(filling.join().length()).isEqualTo(40_000_000);
    assertThat(KavraException.from(getFailure(large))).hasMessageContaining("send queue");
    assertThat(small.join()).isEqualTo("x");
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "BULK"})
  void largeResponseBehindAFullSendQueueLeavesOnlyItsOwnOutcomeUnknown(Lane lane)
      throws IOException {
    MessageType<String, String> type = new MessageType<>("write", lane, TEXT, TEXT);
    List<Runnable> completions = new ArrayList<>();
    startServer(null)
        .register(
            type,
            (_, length) -> {
              CompletableFuture<String> response = new CompletableFuture<>();
              completions.add(() -> response.complete("x".repeat(Integer.parseInt(length))));
              if (completions.size() == 4) {
                completions.forEach(Runnable::run);
              }
              return response;
            });
    NettyTransport client = startClient(null);

    CompletableFuture<String> filling = client.send(SERVER, type, "40000000", TIMEOUT);
    CompletableFuture<String> large = client.send(SERVER, type, "1000000", TIMEOUT);
    CompletableFuture<String> small = client.send(SERVER, type, "1", TIMEOUT);
    client.send(SERVER, type, "0", TIMEOUT).join();

    assertThat(filling.join().length()).isEqualTo(40_000_000);
    assertThat(small.join()).isEqualTo("x");
    assertThat(getFailure(large))
        .hasMessageContaining("send queue")
        .isInstanceOfSatisfying(
            TransportException.class, error -> assertThat(error.mayHaveBeenDelivered()).isTrue());
  }

  @Test
  void skipsALargeResponseThatIsCancelledWhileItArrives() throws IOException {
    AtomicInteger decodedCount = new AtomicInteger();
    Codec<String> countingCodec =
        Codec.of(
            BinaryWriter::writeString,
            reader -> {
              decodedCount.incrementAndGet();
              return reader.readString();
            });
    MessageType<String, String> type = new MessageType<>("counted", TEXT, countingCodec);
    CompletableFuture<CompletableFuture<String>> sent = new CompletableFuture<>();
    startServer(null).register(type, (_, text) -> sent.thenApply(_ -> text));
    NettyTransport client = startClient(null);
    String text = "x".repeat(5_000_000);

    sent.complete(client.send(SERVER, type, text, TIMEOUT, _ -> sent.join().cancel(false)));

    assertThat(getFailure(sent.join())).isInstanceOf(CancellationException.class);
    assertThat(client.send(SERVER, type, "y" + text, TIMEOUT).join()).isEqualTo("y" + text);
    assertThat(decodedCount).hasValue(1);
  }

  @Test
  void discardsALargeResponseThatItsSenderCannotReserve() throws IOException {
    startServer(null).register(ECHO, (_, text) -> completedFuture(text));
    NettyTransport client = startClient(null);
    String text = "x".repeat(1_000_000);
    KavraException refusal = ErrorType.BUSY.createException("no memory");
    List<Integer> reservedSizes = new CopyOnWriteArrayList<>();

    CompletableFuture<String> refused =
        client.send(
            SERVER,
            ECHO,
            text,
            TIMEOUT,
            _ -> {
              throw refusal;
            });
    CompletableFuture<String> small = client.send(SERVER, ECHO, "a", TIMEOUT, reservedSizes::add);
    CompletableFuture<String> large = client.send(SERVER, ECHO, text, TIMEOUT, reservedSizes::add);

    assertThat(getFailure(refused)).isSameAs(refusal);
    assertThat(small.join()).isEqualTo("a");
    assertThat(large.join()).isEqualTo(text);
    assertThat(reservedSizes).startsWith(text.length() + 5);
  }

  @Test
  void stopsDecodingAResponseThatExpandsBeyondItsReservation() throws IOException {
    AtomicInteger decodedCount = new AtomicInteger();
    Codec<List<long[]>> expandingCodec =
        Codec.of(
            (writer, values) -> writer.writeList(values, (output, _) -> output.writeLong(0)),
            reader ->
                reader.readList(
                    input -> {
                      decodedCount.incrementAndGet();
                      return new long[] {input.readLong(), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};
                    }));
    int valueCount = 500_000;
    MessageType<String, List<long[]>> type = new MessageType<>("expand", TEXT, expandingCodec);
    startServer(null)
        .register(type, (_, _) -> completedFuture(Collections.nCopies(valueCount, new long[0])));

    try (MemoryAccount account = new MemoryBudget(16 << 20).openAccount()) {
      Throwable failure =
          getFailure(startClient(null).send(SERVER, type, "", TIMEOUT, account::reserve));

      assertThat(failure).hasMessageContaining("the limit for one request");
      assertThat(decodedCount.get()).isBetween(1, valueCount / 2);
    }
  }

  @Test
  void slowLookupOfOnePeerDelaysNoOther() throws IOException {
    startServer(null).register(ECHO, (_, text) -> completedFuture(text));
    NettyTransport client = startClient(null);
    var stalledAddress =
        InetSocketAddress.createUnresolved(StallingResolverProvider.HOST, serverAddress.getPort());
    // Enough connections to have one on every event loop.
    List<CompletableFuture<String>> stalledResponses =
        IntStream.range(0, 32)
            .mapToObj(_ -> client.sendToAddress(stalledAddress, ECHO, "late", TIMEOUT))
            .toList();
    StallingResolverProvider.LOOKUP_START.join();

    try {
      assertThat(client.send(SERVER, ECHO, "prompt", TIMEOUT)).succeedsWithin(TIMEOUT.dividedBy(2));
    } finally {
      StallingResolverProvider.LOOKUP_RESULT.complete(serverAddress.getAddress());
    }

    assertThat(stalledResponses).map(CompletableFuture::join).containsOnly("late");
  }

  /** Records the thread that has created or decoded it. */
  record Definition(String text, String threadName) {
    Definition {
      threadName = threadName + " " + Thread.currentThread().getName().replaceAll("-\\d+", "");
    }
  }

  @ParameterizedTest
  @CsvSource({"1000, transport transport", "100000, transport-large transport-large"})
  void decodesLargeRecordsOutsideTheEventLoop(int length, String expectedThreadNames)
      throws IOException {
    MessageType<Definition, Definition> type =
        MessageType.ofRecords("definition", Definition.class, Definition.class);
    startServer(null).register(type, (_, definition) -> completedFuture(definition));

    Definition response =
        startClient(null)
            .send(SERVER, type, new Definition("x".repeat(length), ""), TIMEOUT)
            .join();

    assertThat(response.threadName()).endsWith(" " + expectedThreadNames);
  }

  @Test
  void deliversSmallResponsesWhileALargeOneIsDecoded() throws IOException {
    CompletableFuture<Void> decodingStart = new CompletableFuture<>();
    CompletableFuture<Void> decodingEnd = new CompletableFuture<>();
    Codec<String> blockingCodec =
        Codec.of(
            BinaryWriter::writeString,
            reader -> {
              decodingStart.complete(null);
              decodingEnd.join();
              return reader.readString().substring(0, 1);
            });
    MessageType<String, String> large = new MessageType<>("large", TEXT, blockingCodec);
    NettyTransport server = startServer(null);
    server.register(large, (_, text) -> completedFuture(text.repeat(1 << 20)));
    server.register(ECHO, (_, text) -> completedFuture(text));
    NettyTransport client = startClient(null);

    CompletableFuture<String> largeResponse = client.send(SERVER, large, "x", TIMEOUT);
    decodingStart.join();
    try {
      assertThat(client.send(SERVER, ECHO, "small", TIMEOUT)).succeedsWithin(TIMEOUT);
    } finally {
      decodingEnd.complete(null);
    }

    assertThat(largeResponse.join()).isEqualTo("x");
  }

  @Test
  void learnsTheAddressOfANodeThatConnects() throws IOException {
    NettyTransport server = startServer(null);
    server.register(ECHO, (_, text) -> completedFuture(text));
    NettyTransport client = startClient(null);
    CompletableFuture<String> notice = new CompletableFuture<>();
    client.registerOneWay(NOTICE, (_, text) -> notice.complete(text));

    assertThat(client.sendToAddress(serverAddress, ECHO, "join", TIMEOUT).join()).isEqualTo("join");
    server.sendOneWay(CLIENT, NOTICE, "joined");

    assertThat(notice).succeedsWithin(TIMEOUT).isEqualTo("joined");
  }

  @Test
  void passesClientErrorsAndHidesOtherFailuresLocallyAndRemotely() throws IOException {
    NettyTransport server = startServer(null);
    server.register(
        ECHO,
        (_, text) -> {
          throw text.equals("busy")
              ? new KavraException(ErrorType.BUSY, "queue is full")
              : new TransportException(Reason.UNREACHABLE, "a nested request failed");
        });

    for (Transport sender : List.of(startClient(null), server)) {
      assertThat(getFailure(sender.send(SERVER, ECHO, "busy", TIMEOUT)))
          .hasMessage("queue is full")
          .isInstanceOfSatisfying(
              KavraException.class, e -> assertThat(e.getType()).isEqualTo(ErrorType.BUSY));
      assertFailsWith(sender.send(SERVER, ECHO, "other", TIMEOUT), Reason.HANDLER_FAILED);
    }
  }

  @Test
  void reportsNotDeliveredWithoutAnAddressAListenerOrAHandler() throws IOException {
    NettyTransport client = startClient(null);
    assertFailsWith(client.send(new NodeId(9), ECHO, "", TIMEOUT), Reason.UNREACHABLE);
    assertFailsWith(client.send(SERVER, ECHO, "", TIMEOUT), Reason.UNREACHABLE);
    startServer(null);
    assertFailsWith(client.sendToAddress(serverAddress, ECHO, "", TIMEOUT), Reason.UNREACHABLE);
  }

  @Test
  void neverDeliversToAnotherNodeAtTheSameAddress() throws IOException {
    AtomicInteger deliveryCount = new AtomicInteger();
    startTransport(new NodeId(3), serverAddress, null)
        .register(ECHO, (_, _) -> completedFuture("" + deliveryCount.incrementAndGet()));

    assertFailsWith(startClient(null).send(SERVER, ECHO, "", TIMEOUT), Reason.UNREACHABLE);
    assertThat(deliveryCount).hasValue(0);
  }

  @Test
  void timesOutLocallyAndRemotely() throws IOException {
    NettyTransport server = startServer(null);
    server.register(
        ECHO, (_, text) -> text.isEmpty() ? completedFuture("") : new CompletableFuture<>());

    for (Transport sender : List.of(startClient(null), server)) {
      sender.send(SERVER, ECHO, "", TIMEOUT).join();
      CompletableFuture<String> longRequest = sender.send(SERVER, ECHO, "long", TIMEOUT);
      assertFailsWith(sender.send(SERVER, ECHO, "short", Duration.ofMillis(20)), Reason.TIMEOUT);
      assertThat(longRequest).isNotDone();
    }
  }

  @Test
  void failsPendingRequestsWhenThePeerStopsAndReconnectsLater() throws IOException {
    NettyTransport server = startServer(null);
    CompletableFuture<String> delivered = new CompletableFuture<>();
    server.register(
        ECHO,
        (_, text) -> {
          delivered.complete(text);
          return new CompletableFuture<>();
        });
    NettyTransport client = startClient(null);
    CompletableFuture<String> response = client.send(SERVER, ECHO, "", TIMEOUT);
    delivered.join();

    server.close();
    assertFailsWith(response, Reason.CONNECTION_LOST);

    startServer(null).register(ECHO, (_, text) -> completedFuture(text));
    await().ignoreExceptions().until(() -> client.send(SERVER, ECHO, "", TIMEOUT).join().isEmpty());
  }

  @Test
  void boundsTheQueueToAPeerThatDoesNotRespond() throws IOException {
    try (ServerSocket _ =
        new ServerSocket(serverAddress.getPort(), 1, serverAddress.getAddress())) {
      NettyTransport client = startClient(null);
      String megabyte = "x".repeat(1 << 20);
      for (long bytes = 0; bytes < SendQueue.MAX_QUEUED_BYTES; bytes += megabyte.length()) {
        assertThat(client.send(SERVER, ECHO, megabyte, TIMEOUT)).isNotDone();
      }
      assertFailsWith(client.send(SERVER, ECHO, megabyte, TIMEOUT), Reason.QUEUE_FULL);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 0", "3, 3, 0", "3, 4, 0", "4, 5, 0", "1000, 1001, 0", "3, 1000, 8"})
  void answersAndClosesTheConnectionOfAnIncompatiblePeer(
      int minVersion, int maxVersion, long fingerprint) throws IOException {
    startServer(null).setCompatibility(Compatibility.create(FeatureVersion.V4, 7));
    BinaryWriter handshake =
        new Frames.Handshake(
                CLIENT, serverAddress, new Compatibility(minVersion, maxVersion, fingerprint))
            .encode();
    try (Socket socket = new Socket(serverAddress.getAddress(), serverAddress.getPort())) {
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write(new BinaryWriter().writeInt(handshake.getSize()).toByteArray());
      socket.getOutputStream().write(handshake.toByteArray());
      BinaryReader response = new BinaryReader(socket.getInputStream().readAllBytes());
      response.skipBytes(Integer.BYTES);
      assertThat(Frames.Handshake.decode(response).compatibility().minVersion())
          .isEqualTo(FeatureVersion.LATEST.getNumber());
    }
  }

  @Test
  void requestToAnAddressAnnouncesTheOldestSupportedVersion() throws IOException {
    NettyTransport client = startClient(null);
    client.setCompatibility(Compatibility.create(FeatureVersion.V4, 7));
    try (ServerSocket seed = new ServerSocket()) {
      seed.bind(serverAddress);
      seed.setSoTimeout(30_000);
      var _ = client.sendToAddress(serverAddress, ECHO, "", TIMEOUT);
      try (Socket socket = seed.accept()) {
        InputStream input = socket.getInputStream();
        int length = new BinaryReader(input.readNBytes(Integer.BYTES)).readInt();
        assertThat(
                Frames.Handshake.decode(new BinaryReader(input.readNBytes(length))).compatibility())
            .isEqualTo(Compatibility.create(FeatureVersion.MIN_ROLLING, 7));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 5, true", "3, 5, true", "4, 4, true", "5, 5, false", "5, 6, false"})
  void seedBelowTheRollingVersionIsFoundAndGetsNoRequest(
      int minVersion, int maxVersion, boolean isOlder) throws IOException {
    NettyTransport server = startServer(null);
    server.setCompatibility(new Compatibility(minVersion, maxVersion, 7));
    server.register(ECHO, (_, text) -> completedFuture(text));

    assertThat(OlderReleaseProbe.findOlderNodes(List.of(serverAddress), null))
        .isEqualTo(isOlder ? Map.of(serverAddress, minVersion) : Map.of());
    var response = startClient(null).sendToAddress(serverAddress, ECHO, "join", TIMEOUT);
    if (isOlder) {
      assertFailsWith(response, Reason.UNREACHABLE);
    } else {
      assertThat(response.join()).isEqualTo("join");
    }
  }

  @Test
  void acceptsOnlyPeersWithACertificateOfTheSameAuthority(@TempDir Path directory)
      throws Exception {
    X509Bundle authority = createAuthority();
    startServer(issueCertificate(directory, authority, authority))
        .register(ECHO, (_, text) -> completedFuture(text));

    NettyTransport member = startClient(issueCertificate(directory, authority, authority));
    NettyTransport untrustedPeer =
        startClient(issueCertificate(directory, createAuthority(), authority));

    assertThat(member.send(SERVER, ECHO, "secret", TIMEOUT).join()).isEqualTo("secret");
    assertFailsWith(untrustedPeer.send(SERVER, ECHO, "", TIMEOUT), Reason.UNREACHABLE);
    assertFailsWith(startClient(null).send(SERVER, ECHO, "", TIMEOUT), Reason.UNREACHABLE);
  }

  @Test
  void plainTextToATlsPortIsLoggedAtALimitedRateWithoutItsBytes(@TempDir Path directory)
      throws Exception {
    X509Bundle authority = createAuthority();
    startServer(issueCertificate(directory, authority, authority));
    byte[] request = "GET / HTTP/1.1\r\nAuthorization: ApiKey secret\r\n\r\n".getBytes(UTF_8);
    Logger logger = (Logger) LoggerFactory.getLogger(InboundConnection.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.addAppender(appender);
    Stopwatch stopwatch = Stopwatch.createStarted();

    for (int i = 0; i < 200; i++) {
      try (Socket socket = new Socket(serverAddress.getHostString(), serverAddress.getPort())) {
        socket.getOutputStream().write(request);
        socket.getInputStream().readAllBytes();
      }
    }
    closeTransports();
    transports.clear();
    logger.detachAppender(appender);

    assertThat(appender.list)
        .map(ILoggingEvent::getFormattedMessage)
        .isNotEmpty()
        .noneMatch(line -> line.contains(HexFormat.of().formatHex("secret".getBytes(UTF_8))))
        .hasSizeLessThanOrEqualTo(10 * Math.toIntExact(stopwatch.elapsed().toSeconds() + 3));
  }

  @Test
  void readsOverTlsResumeAfterLargeFramesHavePausedThem(@TempDir Path directory) throws Exception {
    CompletableFuture<Void> decodingEnd = new CompletableFuture<>();
    Codec<String> blockingCodec =
        Codec.of(
            BinaryWriter::writeString,
            reader -> {
              decodingEnd.join();
              return reader.readString().strip();
            });
    MessageType<String, String> large = new MessageType<>("large", TEXT, blockingCodec);
    X509Bundle authority = createAuthority();
    NettyTransport server = startServer(issueCertificate(directory, authority, authority));
    server.register(large, (_, text) -> completedFuture(text + " ".repeat(1 << 20)));
    server.register(ECHO, (_, text) -> completedFuture(text));
    NettyTransport client = startClient(issueCertificate(directory, authority, authority));

    List<CompletableFuture<String>> responses = new ArrayList<>();
    try {
      long maxPendingFrameCount = (Runtime.getRuntime().maxMemory() / 128) >> 20;
      for (int i = 0; i < maxPendingFrameCount + 8; i++) {
        responses.add(client.send(SERVER, large, "" + i, TIMEOUT));
        if (i < maxPendingFrameCount) {
          client.send(SERVER, ECHO, "", TIMEOUT).join();
        }
      }
      assertFailsWith(client.send(SERVER, ECHO, "", Duration.ofMillis(300)), Reason.TIMEOUT);
    } finally {
      decodingEnd.complete(null);
    }

    for (int i = 0; i < responses.size(); i++) {
      assertThat(responses.get(i).join()).isEqualTo("" + i);
    }
  }

  @Test
  void namesTheAddressWhenThePortIsInUse() throws IOException {
    startServer(null);
    assertThatThrownBy(() -> startServer(null))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(":" + serverAddress.getPort());
  }

  private NettyTransport startServer(TlsFiles tlsFiles) throws IOException {
    return startTransport(SERVER, serverAddress, tlsFiles);
  }

  private NettyTransport startClient(TlsFiles tlsFiles) throws IOException {
    NettyTransport client = startTransport(CLIENT, findFreeAddress(), tlsFiles);
    client.setAddress(SERVER, serverAddress);
    return client;
  }

  private NettyTransport startTransport(NodeId node, InetSocketAddress address, TlsFiles tlsFiles)
      throws IOException {
    transports.add(NettyTransport.start(node, address, address, tlsFiles, coreCount));
    return transports.getLast();
  }

  private static X509Bundle createAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static TlsFiles issueCertificate(Path parent, X509Bundle issuer, X509Bundle trusted)
      throws Exception {
    X509Bundle node = new CertificateBuilder().subject("CN=node").buildIssuedBy(issuer);
    Path directory = Files.createTempDirectory(parent, "tls");
    return new TlsFiles(
        Files.writeString(directory.resolve("ca.crt"), trusted.getRootCertificatePEM()),
        Files.writeString(directory.resolve("node.crt"), node.getCertificatePathPEM()),
        Files.writeString(directory.resolve("node.key"), node.getPrivateKeyPEM()));
  }

  static InetSocketAddress findFreeAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static Throwable getFailure(CompletableFuture<?> response) {
    return KavraException.unwrap(catchThrowable(response::join));
  }

  private static void assertFailsWith(CompletableFuture<?> response, Reason reason) {
    assertThat(getFailure(response))
        .isInstanceOfSatisfying(
            TransportException.class, e -> assertThat(e.getReason()).isEqualTo(reason));
  }
}
