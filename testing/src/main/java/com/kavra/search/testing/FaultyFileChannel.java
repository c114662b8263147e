package com.kavra.search.testing;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.tests.mockfile.FilterFileChannel;
import org.apache.lucene.util.IOSupplier;

/** An open file or directory of a {@link FaultyDisk}. */
final class FaultyFileChannel extends FilterFileChannel {
  private final FaultyDisk disk;
  private final Path realPath;
  private final UnsyncedPages pages;

  FaultyFileChannel(FileChannel delegate, FaultyDisk disk, Path realPath) throws IOException {
    super(delegate);
    this.disk = disk;
    this.realPath = realPath;
    this.pages = disk.trackFile(realPath);
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    return runWrite(position(), source.remaining(), () -> delegate.write(source));
  }

  @Override
  public int write(ByteBuffer source, long position) throws IOException {
    return runWrite(position, source.remaining(), () -> delegate.write(source, position));
  }

  @Override
  public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
    long writtenBytes = 0;
    for (int i = offset; i < offset + length; i++) {
      while (sources[i].hasRemaining()) {
        writtenBytes += write(sources[i]);
      }
    }
    return writtenBytes;
  }

  @Override
  public FileChannel truncate(long size) throws IOException {
    return disk.runModification(
        realPath,
        () -> {
          pages.recordTruncation(size);
          return super.truncate(size);
        });
  }

  @Override
  public void force(boolean metaData) throws IOException {
    if (Files.isDirectory(realPath)) {
      disk.runDirectoryModification(
          realPath,
          entries -> {
            disk.injectSyncError(realPath);
            entries.recordSync(realPath);
            return this;
          });
      delegate.force(metaData);
      return;
    }
    disk.runModification(
        realPath,
        () -> {
          try {
            disk.injectSyncError(realPath);
          } catch (IOException e) {
            pages.recordFailedSync();
            throw e;
          }
          synchronized (pages) {
            pages.recordSync(size());
          }
          delegate.force(metaData);
          return this;
        });
  }

  @Override
  public MemorySegment map(MapMode mode, long offset, long size, Arena arena) throws IOException {
    return delegate.map(mode, offset, size, arena);
  }

  private int runWrite(long offset, int length, IOSupplier<Integer> write) throws IOException {
    return disk.runModification(
        realPath,
        () -> {
          disk.injectWriteError(realPath);
          synchronized (pages) {
            pages.recordWrite(delegate, offset, length);
            return write.get();
          }
        });
  }
}
