package com.kavra.search.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.importer.ImportOptions.Format;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * A file or zip entry, which can be read more than once.
 *
 * @param opener opens the uncompressed bytes, reporting how many bytes of the file each read used
 */
record Input(String name, Charset encoding, IOFunction<LongConsumer, InputStream> opener) {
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
                  progress ->
                      new GZIPInputStream(trackProgress(Files.newInputStream(file), 1, progress))));
      default ->
          action.accept(
              new Input(
                  name,
                  encoding,
                  progress -> trackProgress(Files.newInputStream(file), 1, progress)));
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

  private Reader openReader(LongConsumer progress, CodingErrorAction onError) throws IOException {
    BOMInputStream bytes =
        BOMInputStream.builder()
            .setInputStream(opener.apply(progress))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding;
    return new InputStreamReader(
        bytes, charset.newDecoder().onMalformedInput(onError).onUnmappableCharacter(onError));
  }

  private static void forEachInZip(Path file, Charset encoding, IOConsumer<Input> action)
      throws IOException {
    try (var zip = new ZipFile(file.toFile(), ISO_8859_1)) {
      List<? extends ZipEntry> entries = zip.stream().filter(Input::isContentEntry).toList();
      for (ZipEntry entry : entries) {
        double compressionRatio = (double) entry.getCompressedSize() / entry.getSize();
        action.accept(
            new Input(
                file + ":" + entry.getName(),
                encoding,
                progress -> trackProgress(zip.getInputStream(entry), compressionRatio, progress)));
      }
    } catch (ZipException e) {
      throw new CommandException(file + " is not a valid zip file: " + e.getMessage(), e);
    }
  }

  /** Excludes directories and the hidden files that archivers add, such as .DS_Store. */
  private static boolean isContentEntry(ZipEntry entry) {
    return !entry.isDirectory() && !FilenameUtils.getName(entry.getName()).startsWith(".");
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
