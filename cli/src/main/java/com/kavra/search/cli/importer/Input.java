package com.kavra.search.cli.importer;

import com.google.common.base.Throwables;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.importer.ImportOptions.Format;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Locale;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.ChecksumInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file or zip entry, which can be read more than once.
 *
 * @param opener opens the uncompressed bytes, reporting how many bytes of the file each read used
 */
record Input(String name, Charset encoding, IOFunction<LongConsumer, InputStream> opener) {
  private static final Pattern HIDDEN_NAME = Pattern.compile("(^|[/\\\\])\\.+[^./\\\\]");

  /** Passes each input that {@code file} holds to {@code action}. */
  static void forEachIn(Path file, Charset encoding, IOConsumer<Input> action) throws IOException {
    String name = file.toString();
    switch (getExtension(name)) {
      case "zip" -> forEachInZip(file, encoding, action);
      case "gz" ->
          action.accept(
              new Input(
                  name,
                  encoding,
                  progress -> openGzip(trackProgress(Files.newInputStream(file), 1, progress))));
      default ->
          action.accept(
              new Input(
                  name,
                  encoding,
                  progress -> trackProgress(Files.newInputStream(file), 1, progress)));
    }
  }

  static boolean isArchive(Path file) {
    return getExtension(file.toString()).equals("zip");
  }

  /** Reads all bytes, because a compressed input has its checksums after its rows. */
  void verifyChecksums() throws IOException {
    try (InputStream bytes = opener.apply(_ -> {})) {
      IOUtils.consume(bytes);
    }
  }

  /** Returns the name's extension, or the one before {@code .gz}. */
  String getFormatExtension() {
    return getExtension(name.replaceFirst("(?i)\\.gz$", ""));
  }

  /** Returns the format that the name's extension stands for. */
  Format inferFormat() {
    return switch (getFormatExtension()) {
      case "json", "jsonl", "ndjson" -> Format.JSON;
      case "csv", "tsv" -> Format.CSV;
      default ->
          throw new CommandException(
              name
                  + ": expected a .json, .jsonl, .ndjson, .csv or .tsv name, or --format; save a spreadsheet as CSV first");
    };
  }

  /** Opens the text. Reading it throws if the bytes are not valid in the encoding. */
  Reader openReader(LongConsumer progress) throws IOException {
    return openReader(progress, CodingErrorAction.REPORT);
  }

  /** Returns the number of the first line that is not valid in the encoding. */
  long findUndecodableLine() throws IOException {
    try (var reader = new LineNumberReader(openReader(_ -> {}, CodingErrorAction.REPLACE))) {
      return reader.lines().takeWhile(line -> line.indexOf('\ufffd') < 0).count() + 1;
    }
  }

  /** Returns the encoding that a byte order mark declares, which overrides {@code --encoding}. */
  @Nullable String findDeclaredEncoding() throws IOException {
    try (BOMInputStream bytes = openBytes(_ -> {})) {
      return bytes.getBOMCharsetName();
    }
  }

  private BOMInputStream openBytes(LongConsumer progress) throws IOException {
    return BOMInputStream.builder()
        .setInputStream(opener.apply(progress))
        .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
        .get();
  }

  private Reader openReader(LongConsumer progress, CodingErrorAction onError) throws IOException {
    BOMInputStream bytes = openBytes(progress);
    Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding;
    return new InputStreamReader(
        bytes, charset.newDecoder().onMalformedInput(onError).onUnmappableCharacter(onError));
  }

  private static InputStream openGzip(InputStream file) throws IOException {
    BufferedInputStream bytes = new BufferedInputStream(file);
    return GzipCompressorInputStream.builder()
        .setInputStream(bytes)
        .setDecompressConcatenated(true)
        .setOnMemberEnd(_ -> skipZeroPadding(bytes))
        .get();
  }

  /** As in gzip, zeros may follow the last member, and nothing may follow them. */
  private static void skipZeroPadding(BufferedInputStream bytes) throws IOException {
    bytes.mark(1);
    int value = bytes.read();
    if (value != 0) {
      bytes.reset();
      return;
    }
    while (value == 0) {
      value = bytes.read();
    }
    if (value != IOUtils.EOF) {
      throw new ZipException("data follows the zero padding of a gzip member");
    }
  }

  private static void forEachInZip(Path file, Charset encoding, IOConsumer<Input> action)
      throws IOException {
    try (ZipFile zip = openZip(file)) {
      for (ZipArchiveEntry entry : Collections.list(zip.getEntries())) {
        if (isContentEntry(entry)) {
          double compressionRatio = (double) entry.getCompressedSize() / entry.getSize();
          action.accept(
              new Input(
                  file + ":" + entry.getName(),
                  encoding,
                  progress -> trackProgress(openEntry(zip, entry), compressionRatio, progress)));
        }
      }
    }
  }

  private static ZipFile openZip(Path file) {
    try {
      return ZipFile.builder().setPath(file).get();
    } catch (IOException e) {
      throw new CommandException(
          file + " is not a valid zip file: " + Throwables.getRootCause(e).getMessage(), e);
    }
  }

  private static InputStream openEntry(ZipFile zip, ZipArchiveEntry entry) throws IOException {
    return ChecksumInputStream.builder()
        .setInputStream(zip.getInputStream(entry))
        .setChecksum(new CRC32())
        .setExpectedChecksumValue(entry.getCrc())
        .get();
  }

  /** Excludes directories, hidden files such as .DS_Store, and the files of hidden directories. */
  private static boolean isContentEntry(ZipArchiveEntry entry) {
    return !entry.isDirectory() && !HIDDEN_NAME.matcher(entry.getName()).find();
  }

  private static InputStream trackProgress(InputStream bytes, double scale, LongConsumer progress)
      throws IOException {
    return BoundedInputStream.builder()
        .setInputStream(bytes)
        .setAfterRead(byteCount -> progress.accept(Math.round(Math.max(0, byteCount) * scale)))
        .get();
  }

  private static String getExtension(String fileName) {
    return FilenameUtils.getExtension(fileName).toLowerCase(Locale.ROOT);
  }
}
