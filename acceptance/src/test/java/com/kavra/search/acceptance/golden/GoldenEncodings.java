package com.kavra.search.acceptance.golden;

import com.google.common.collect.MoreCollectors;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.storage.LogMemory;
import com.kavra.search.replication.raft.storage.LogStore;
import com.kavra.search.replication.raft.storage.StorageSettings;
import com.kavra.search.replication.raft.storage.Vote;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.transport.TransportException;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Encodes fixed values of the formats that have no {@link Codec}, as hexadecimal strings. */
final class GoldenEncodings {
  private static final HexFormat HEX = HexFormat.of();
  private static final NodeId NODE = new NodeId(0x0102030405060708L);
  private static final String FRAMES = "com.kavra.search.transport.Frames";
  private static final String SESSION_TABLE = "com.kavra.search.cluster.shard.state.SessionTable";

  /** What release 0.3.0 sends for {@link #NODE} at host:9300. */
  private static final String VERSION_3_HANDSHAKE =
      "4b56524103000000080706050403020104686f7374d448";

  private GoldenEncodings() {}

  /** Returns a vote, a sealed segment and a last segment. */
  static Map<String, String> encodeLogFiles(Path directory) throws IOException {
    List<Runnable> diskTasks = new ArrayList<>();
    LogStore store =
        LogStore.open(
            directory,
            /* recordFile= */ null,
            /* isNewGroup= */ true,
            List.of(NODE),
            LogCheckpoint.EMPTY,
            0,
            new StorageSettings(64, 0, 0, 0),
            new LogMemory(HeapAccount.createRoot(2 << 20)),
            diskTasks::add);
    store.setVote(new Vote(300, NODE, /* isAdmitted= */ false, /* hasCaughtUp= */ true));
    store.append(
        List.of(
            new LogEntry.Configuration(2, 1, List.of(NODE)),
            new LogEntry.Data(3, 2, new byte[] {7, 8})));
    store.append(List.of(new LogEntry.Data(300, 3, new byte[] {9})));
    store.close();
    diskTasks.forEach(Runnable::run);
    Map<String, String> encodings = new TreeMap<>();
    for (Path file : DurableFiles.listDirectory(directory)) {
      encodings.put(file.getFileName().toString(), HEX.formatHex(Files.readAllBytes(file)));
    }
    return encodings;
  }

  static Map<String, String> encodeSessionTable() {
    Object table = callMethod(SESSION_TABLE, null, "readFrom", new BinaryReader(new byte[] {0}));
    callMethod(SESSION_TABLE, table, "openSession", 0L, 5L);
    long sessionId = (long) callMethod(SESSION_TABLE, table, "openSession", 2L, 6L);
    for (BatchResult.Status status :
        List.of(BatchResult.Status.APPLIED, BatchResult.Status.SCHEMA_MISMATCH)) {
      byte[] batch =
          new BinaryWriter()
              .writeVarLong(sessionId)
              .writeVarLong(10L + status.ordinal())
              .writeVarLong(9)
              .writeInt(0)
              .toByteArray();
      Supplier<BatchResult> applier = () -> new BatchResult(status, new byte[] {1, 2, 3});
      callMethod(SESSION_TABLE, table, "applyOnce", 200L, WriteBatch.CODEC.decode(batch), applier);
    }
    byte[] bytes = encodeSessions(table);
    Object decoded = callMethod(SESSION_TABLE, null, "readFrom", new BinaryReader(bytes));
    return new TreeMap<>(
        Map.of(
            "written",
            HEX.formatHex(bytes),
            "read and written again",
            HEX.formatHex(encodeSessions(decoded))));
  }

  /** Later releases append to the handshake, which release 0.3.0 ignores. */
  static Map<String, String> encodeFrames() {
    Codec<String> codec = Codec.of(BinaryWriter::writeString, BinaryReader::readString);
    Map<String, String> encodings = new TreeMap<>();
    encodings.put("request", encodeFrame("encodeRequest", 300L, "health.ping", codec, "a"));
    encodings.put("response", encodeFrame("encodeResponse", 300L, codec, "b"));
    encodings.put(
        "client error",
        encodeFrame("encodeFailure", 300L, ErrorType.UNAVAILABLE.createException("c")));
    for (TransportException.Reason reason : TransportException.Reason.values()) {
      encodings.put(
          reason.name(), encodeFrame("encodeFailure", 300L, new TransportException(reason, "d")));
    }
    Object decoded =
        callMethod(
            FRAMES + "$Handshake",
            null,
            "decode",
            new BinaryReader(HEX.parseHex(VERSION_3_HANDSHAKE)));
    String handshake = formatWriter(callMethod(FRAMES + "$Handshake", decoded, "encode"));
    encodings.put("handshake", handshake.substring(0, VERSION_3_HANDSHAKE.length()));
    encodings.put("handshake suffix", handshake.substring(VERSION_3_HANDSHAKE.length()));
    return encodings;
  }

  private static byte[] encodeSessions(Object table) {
    BinaryWriter writer = new BinaryWriter();
    callMethod(SESSION_TABLE, table, "writeTo", writer);
    return writer.toByteArray();
  }

  private static String encodeFrame(String methodName, Object... arguments) {
    return formatWriter(callMethod(FRAMES, null, methodName, arguments));
  }

  private static String formatWriter(Object writer) {
    return HEX.formatHex(((BinaryWriter) writer).toByteArray());
  }

  /** Calls a package-private method. {@code target} is null if it is static. */
  private static Object callMethod(
      String className, Object target, String methodName, Object... arguments) {
    try {
      Method method =
          Stream.of(Class.forName(className).getDeclaredMethods())
              .filter(candidate -> candidate.getName().equals(methodName))
              .collect(MoreCollectors.onlyElement());
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot call " + className + "." + methodName, e);
    }
  }
}
