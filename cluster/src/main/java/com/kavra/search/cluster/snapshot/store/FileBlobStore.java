package com.kavra.search.cluster.snapshot.store;

import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Blobs as the files under {@code root}. A write needs its directory to exist, so that it fails on
 * an unmounted file system.
 *
 * @param progressListener called at each step of a listing
 */
public record FileBlobStore(Path root, Runnable progressListener) implements BlobStore {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Dirty data is flushed this often, so that the final fsync does not stall the logs' fsyncs. */
  private static final long SYNC_INTERVAL_BYTES = 8L << 20;

  /** Creates and syncs the file {@code target}, but not its directory. */
  public static void copyToNewFile(InputStream input, Path target) throws IOException {
    try (FileChannel output =
        FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      byte[] buffer = new byte[BUFFER_BYTES];
      long offset = 0;
      for (int length; (length = input.readNBytes(buffer, 0, BUFFER_BYTES)) > 0; ) {
        DurableFiles.writeFully(output, ByteBuffer.wrap(buffer, 0, length), offset);
        offset += length;
        if (offset % SYNC_INTERVAL_BYTES == 0) {
          output.force(/* metaData= */ false);
        }
      }
      output.force(/* metaData= */ true);
    }
  }

  @Override
  public String formatLocation(String path) {
    return root.resolve(path).toString();
  }

  @Override
  public List<BlobInfo> listBlobs(String directory) throws IOException {
    List<BlobInfo> blobs = new ArrayList<>();
    for (String name : listNamesIfPresent(directory)) {
      progressListener.run();
      String path = directory + "/" + name;
      try {
        var attributes =
            Files.readAttributes(
                root.resolve(path), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (attributes.isDirectory()) {
          blobs.addAll(listBlobs(path));
        } else {
          blobs.add(
              new BlobInfo(path, attributes.size(), attributes.lastModifiedTime().toMillis()));
        }
      } catch (NoSuchFileException _) {
        // A concurrent operation has renamed or deleted it.
      }
    }
    return blobs;
  }

  @Override
  public List<UploadResource> listUploadResources(String directory) throws IOException {
    return listNames(directory).stream()
        .map(name -> directory + "/" + name)
        .map(path -> new UploadResource(path, () -> deleteDirectoryIfEmpty(path)))
        .toList();
  }

  @Override
  public boolean hasBlob(String path) throws IOException {
    try {
      Files.size(root.resolve(path));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public InputStream openBlob(String path) throws IOException {
    return Channels.newInputStream(FileChannel.open(root.resolve(path)));
  }

  @Override
  public void writeMarker(String path) throws IOException {
    Files.write(root.resolve(path), new byte[0]);
  }

  @Override
  public void writeBlob(String path, BlobSource source) throws IOException {
    Path partial = root.resolve(path).resolveSibling(UUID.randomUUID() + ".partial");
    try {
      copyToNewFile(source.openRange(0, source.getSizeBytes()), partial);
      DurableFiles.renameDurably(partial, root.resolve(path));
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  @Override
  public void deleteBlob(String path) throws IOException {
    progressListener.run();
    Files.deleteIfExists(root.resolve(path));
  }

  /** Returns the sorted names of the files and directories in {@code directory}. */
  public List<String> listNames(String directory) throws IOException {
    progressListener.run();
    return DurableFiles.listDirectory(root.resolve(directory)).stream()
        .map(path -> String.valueOf(path.getFileName()))
        .toList();
  }

  /** Like {@link #listNames}, for a directory that a concurrent operation may have removed. */
  public List<String> listNamesIfPresent(String directory) throws IOException {
    try {
      return listNames(directory);
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private void deleteDirectoryIfEmpty(String path) throws IOException {
    try {
      deleteBlob(path);
    } catch (DirectoryNotEmptyException _) {
      // A blob is in use, or an aborted upload is still ending. A later deletion removes it.
    }
  }
}
