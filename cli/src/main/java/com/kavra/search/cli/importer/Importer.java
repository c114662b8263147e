package com.kavra.search.cli.importer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.importer.ImportOptions.Format;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.KavraException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Writes the rows of files to an index, and accounts for every row that it reads. */
public final class Importer {
  private static final int SENDER_COUNT = 4;
  private static final int MAX_PRINTED_REJECTIONS = 100;

  private final RestClient client;
  private final ImportOptions options;
  private final Consumer<String> messages;
  private final RowSink sink = new RoutingSink();
  private final LongAdder storedCount = new LongAdder();
  private final LongAdder replacedCount = new LongAdder();
  private final LongAdder outdatedCount = new LongAdder();
  private final LongAdder storedOrOutdatedCount = new LongAdder();
  private final AtomicLong rejectedCount = new AtomicLong();
  private final AtomicLong unknownCount = new AtomicLong();
  private final List<BulkSender> senders;
  private final NewFields newFields;

  /** The mapped fields in which the current input has fractions. */
  private final Set<String> fractionalPaths = new TreeSet<>();

  /** {@code messages} receives notes and the reasons for rejected rows. */
  public Importer(RestClient client, ImportOptions options, Consumer<String> messages) {
    this.client = client;
    this.options = options;
    this.messages = messages;
    this.newFields = new NewFields();
    this.senders =
        Stream.generate(() -> new BulkSender(client, options.index(), sink))
            .limit(SENDER_COUNT)
            .toList();
  }

  /**
   * Imports {@code files}. If one cannot be read to its end, stores the rows before the fault and
   * throws.
   *
   * @param progress receives the number of bytes of a file that each read used
   */
  public void importFiles(List<Path> files, LongConsumer progress) throws IOException {
    // This request is not retried, so that a wrong address fails at once.
    client.get("/");
    checkExportAge(files);
    if (files.size() > 1 || Input.isArchive(files.getFirst())) {
      observeFiles(files);
    }
    try {
      for (Path file : files) {
        Input.forEachIn(file, options.encoding(), input -> readInput(input, progress));
      }
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(KavraException.unwrap(e));
      throw e;
    }
    // The import itself can take the files past the limit.
    checkExportAge(files);
  }

  private void checkExportAge(List<Path> files) throws IOException {
    if (options.versionField() != null) {
      ExportAgeCheck.checkFiles(client, options.index(), files);
    }
  }

  public long getStoredCount() {
    return storedCount.sum();
  }

  public long getReplacedCount() {
    return replacedCount.sum();
  }

  public long getOutdatedCount() {
    return outdatedCount.sum();
  }

  /** Returns the number of rows that had a version conflict after an unknown outcome. */
  public long getStoredOrOutdatedCount() {
    return storedOrOutdatedCount.sum();
  }

  public long getRejectedCount() {
    return rejectedCount.get();
  }

  public long getUnknownCount() {
    return unknownCount.get();
  }

  /** The type of a new field must also hold the values of later inputs. */
  private void observeFiles(List<Path> files) {
    IndexMapping mapping = IndexMapping.fetchMapping(client, options.index());
    try {
      for (Path file : files) {
        Input.forEachIn(file, options.encoding(), input -> scanInput(input, mapping));
      }
    } catch (CommandException | IOException _) {
      // The import stores the inputs before this error, and then reports it.
    }
    newFields.applyMapping(mapping, files.getFirst().toString(), sink);
  }

  private RowReader scanInput(Input input, IndexMapping mapping) throws IOException {
    Format format = options.format() != null ? options.format() : input.inferFormat();
    input.verifyChecksums();
    fractionalPaths.clear();
    BiConsumer<String, JsonNode> observer =
        (path, value) -> {
          newFields.observeValue(mapping, path, value);
          if (Scalar.isFraction(value) && mapping.mapping().findField(path) != null) {
            fractionalPaths.add(path);
          }
        };
    return switch (format) {
      case JSON -> JsonRowReader.scanInput(input, options, observer, sink);
      case CSV -> CsvRowReader.scanInput(input, options, mapping, observer, sink);
    };
  }

  /** Waits for every sender, also after one has failed, so that the counts are final. */
  private void storePendingRows() {
    CompletableFuture.allOf(
            senders.stream().map(BulkSender::flush).toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private void readInput(Input input, LongConsumer progress) throws IOException {
    IndexMapping mapping = IndexMapping.fetchMapping(client, options.index());
    try {
      RowReader reader = scanInput(input, mapping);
      fractionalPaths.forEach(path -> mapping.checkAcceptsFractions(input.name(), path, sink));
      newFields.applyMapping(mapping, input.name(), sink);
      reader.readRows(progress);
    } catch (CharacterCodingException e) {
      String declaredEncoding = input.findDeclaredEncoding();
      throw new CommandException(
          "%s: the text is not valid %s"
              .formatted(
                  Row.formatLocation(input.name(), input.findUndecodableLine()),
                  declaredEncoding == null
                      ? input.encoding() + "; pass --encoding, for example --encoding windows-1252"
                      : declaredEncoding
                          + ", which the byte order mark declares; correct the line"),
          e);
    } catch (IOException e) {
      throw new CommandException(input.name() + " cannot be read: " + e, e);
    } finally {
      storePendingRows();
    }
  }

  /** Sends rows with the same id to the same sender. */
  private final class RoutingSink implements RowSink {
    private long rowCount;

    @Override
    public void acceptRow(Row row) {
      String idField = options.idField();
      if (idField == null) {
        sendRow(row, null, null);
        return;
      }
      JsonNode id = extractField(row, idField);
      if (id == null) {
        rejectRow(row.getLocation(), "the row has no value for --id-field [%s]".formatted(idField));
        return;
      }
      if (!Row.isValidId(id)) {
        rejectRow(
            row.getLocation(),
            "--id-field [%s] must be a string or an integer, got [%s]".formatted(idField, id));
        return;
      }
      String versionField = options.versionField();
      if (versionField == null) {
        sendRow(row, id.asString(), null);
        return;
      }
      JsonNode value = extractField(row, versionField);
      Long version = Row.parseVersion(value);
      if (version == null) {
        rejectRow(
            row.getLocation(),
            "--version-field [%s] must be an integer from 0 to 2^63 - 1, got [%s]"
                .formatted(versionField, value));
        return;
      }
      sendRow(row, id.asString(), version);
    }

    /** A document may not contain {@code _id} or {@code _version}, so those are removed. */
    private static @Nullable JsonNode extractField(Row row, String name) {
      return name.equals("_id") || name.equals("_version")
          ? row.document().remove(name)
          : row.document().get(name);
    }

    private void sendRow(Row row, @Nullable String id, @Nullable Long version) {
      boolean decidesType = newFields.convertDocument(row.document());
      senders
          .get(Math.floorMod(id == null ? rowCount++ : id.hashCode(), SENDER_COUNT))
          .addRow(row, id, version);
      if (decidesType) {
        storePendingRows();
      }
    }

    @Override
    public void countStoredRow(boolean isReplacement) {
      storedCount.increment();
      replacedCount.add(isReplacement ? 1 : 0);
    }

    @Override
    public void countOutdatedRow(boolean isResent) {
      (isResent ? storedOrOutdatedCount : outdatedCount).increment();
    }

    @Override
    public void rejectRow(String location, String reason) {
      printFailedRow(rejectedCount.incrementAndGet(), "rejected", location, reason);
    }

    @Override
    public void countUnknownRow(String location, String reason) {
      printFailedRow(
          unknownCount.incrementAndGet(),
          "unconfirmed",
          location,
          "may or may not be stored: " + reason);
    }

    private void printFailedRow(long count, String kind, String location, String reason) {
      if (count <= MAX_PRINTED_REJECTIONS) {
        printNote(location + ": " + reason);
      } else if (count == MAX_PRINTED_REJECTIONS + 1) {
        printNote("further " + kind + " rows are only counted");
      }
    }

    @Override
    public void printNote(String note) {
      messages.accept(CharMatcher.javaIsoControl().replaceFrom(note, ' '));
    }
  }
}
