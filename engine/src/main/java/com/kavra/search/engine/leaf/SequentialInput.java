package com.kavra.search.engine.leaf;

import com.kavra.search.scheduler.PageCache;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.apache.lucene.store.BufferedIndexInput;

/**
 * One pass over a file that may not be in memory. It maps nothing, because a thread that waits for
 * a page fault delays every safepoint of the JVM, and one that waits in a system call does not.
 */
final class SequentialInput extends BufferedIndexInput {
  private static final int BUFFER_BYTES = 256 << 10;

  private final Path path;
  private final boolean keepsPages;
  private final long sizeBytes;
  private final FileChannel channel;

  /** Unless {@code keepsPages}, the pass evicts nothing else from the {@link PageCache}. */
  SequentialInput(Path path, boolean keepsPages) throws IOException {
    super(path.toString(), BUFFER_BYTES);
    this.path = path;
    this.keepsPages = keepsPages;
    this.sizeBytes = Files.size(path);
    this.channel = FileChannel.open(path);
  }

  /** Reads the file into the page cache, until {@code shouldStop}. */
  void loadPages(BooleanSupplier shouldStop) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    do {
      if (channel.position() % PageCache.RELEASE_INTERVAL_BYTES == 0 && shouldStop.getAsBoolean()) {
        return;
      }
    } while (channel.read(buffer.clear()) >= 0);
  }

  boolean isResident() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena).isLoaded();
    }
  }

  @Override
  protected void readInternal(ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      if (channel.read(target) < 0) {
        throw new EOFException("read past the end of " + path);
      }
    }
    if (!keepsPages && PageCache.isIntervalEnd(channel.position(), sizeBytes)) {
      PageCache.releaseInterval(path, channel.position());
    }
  }

  @Override
  protected void seekInternal(long position) throws IOException {
    channel.position(position);
  }

  @Override
  public long length() {
    return sizeBytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
