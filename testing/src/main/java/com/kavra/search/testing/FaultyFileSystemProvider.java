package com.kavra.search.testing;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileSystem;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.spi.FileSystemProvider;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.tests.mockfile.FilterFileSystemProvider;
import org.apache.lucene.tests.mockfile.FilterPath;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;

/** Passes the modifications of a file system through a {@link FaultyDisk}. */
public final class FaultyFileSystemProvider extends FilterFileSystemProvider {
  private static final String DIRECTORY_PROPERTY = "kavra.faulty.directory";

  private final FaultyDisk disk;

  /** Called by a JVM that was started with {@link #getJvmOptions}. */
  public FaultyFileSystemProvider(FileSystemProvider realProvider) {
    this(realProvider.getFileSystem(URI.create("file:///")));
    Thread.ofPlatform().name("disk-commands").daemon().start(() -> DiskCommand.serveCommands(disk));
  }

  private FaultyFileSystemProvider(FileSystem realFileSystem) {
    this(
        realFileSystem,
        new FaultyDisk(realFileSystem.getPath(System.getProperty(DIRECTORY_PROPERTY))));
  }

  FaultyFileSystemProvider(FileSystem realFileSystem, FaultyDisk disk) {
    super(realFileSystem.provider().getScheme(), realFileSystem);
    this.disk = disk;
  }

  /** Returns the options that make {@code directory} a disk that obeys {@link DiskCommand}s. */
  public static List<String> getJvmOptions(Path directory) {
    return List.of(
        "-Djava.nio.file.spi.DefaultFileSystemProvider=" + FaultyFileSystemProvider.class.getName(),
        "-D" + DIRECTORY_PROPERTY + "=" + directory);
  }

  /** The real path cannot become a {@link File} once this provider is the default one. */
  @Override
  public FilterPath wrapPath(Path path) {
    return new FilterPath(path, fileSystem) {
      @Override
      public File toFile() {
        return new File(toString());
      }
    };
  }

  @Override
  public FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    Path realPath = toDelegate(path);
    if (!disk.containsPath(realPath)) {
      return super.newFileChannel(path, options, attributes);
    }
    // A write first reads the pages that it replaces.
    Set<OpenOption> readableOptions = new HashSet<>(options);
    readableOptions.add(StandardOpenOption.READ);
    IOSupplier<FileChannel> open =
        () ->
            new FaultyFileChannel(
                super.newFileChannel(path, readableOptions, attributes), disk, realPath);
    return options.contains(StandardOpenOption.WRITE)
        ? disk.runDirectoryModification(realPath, _ -> open.get())
        : open.get();
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return newFileChannel(path, options, attributes);
  }

  @Override
  public OutputStream newOutputStream(Path path, OpenOption... options) throws IOException {
    Set<OpenOption> writeOptions = new HashSet<>(List.of(options));
    if (writeOptions.isEmpty()) {
      writeOptions.addAll(List.of(StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING));
    }
    writeOptions.add(StandardOpenOption.WRITE);
    return Channels.newOutputStream(newFileChannel(path, writeOptions));
  }

  @Override
  public boolean deleteIfExists(Path path) throws IOException {
    return disk.runDirectoryModification(
        toDelegate(path),
        entries -> {
          entries.recordDeletion(toDelegate(path));
          return super.deleteIfExists(path);
        });
  }

  @Override
  public void delete(Path path) throws IOException {
    runModification(
        path,
        entries -> {
          entries.recordDeletion(toDelegate(path));
          super.delete(path);
        });
  }

  @Override
  public void createDirectory(Path directory, FileAttribute<?>... attributes) throws IOException {
    runModification(directory, _ -> super.createDirectory(directory, attributes));
  }

  @Override
  public void createLink(Path link, Path existing) throws IOException {
    runModification(link, _ -> super.createLink(link, existing));
  }

  @Override
  public void move(Path source, Path target, CopyOption... options) throws IOException {
    runModification(
        target,
        entries -> {
          super.move(source, target, options);
          if (disk.containsPath(toDelegate(target))) {
            entries.recordRename(
                toDelegate(source).toAbsolutePath(), toDelegate(target).toAbsolutePath());
          }
        });
  }

  private void runModification(Path path, IOConsumer<DurableEntries> modification)
      throws IOException {
    disk.runDirectoryModification(
        toDelegate(path),
        entries -> {
          modification.accept(entries);
          return path;
        });
  }
}
