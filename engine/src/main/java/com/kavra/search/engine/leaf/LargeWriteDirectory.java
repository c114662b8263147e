package com.kavra.search.engine.leaf;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.kavra.search.scheduler.PageCache;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamIndexOutput;

/**
 * A memory-mapped directory that writes in aligned blocks of 2 MiB, where Lucene writes 8 KiB.
 * Recent Linux file systems then cache the file in huge pages, which makes writing cheaper and
 * saves a TLB miss on each random read.
 *
 * <p>It also syncs every 8 MiB. One sync of a whole segment would hold up the log's syncs, and so
 * every write's acknowledgement, for up to half a second. See journal/storage-speed.md.
 *
 * <p>A file is durable once its output has closed without an exception. After a failed sync the
 * kernel may drop the pages and report success for the next one, so such a file must be deleted.
 */
final class LargeWriteDirectory extends MMapDirectory {
  private static final int BLOCK_BYTES = 2 << 20;
  private static final int SYNC_INTERVAL_BYTES = PageCache.RELEASE_INTERVAL_BYTES;
  private static final int CHECKSUM_BUFFER_BYTES = 16 << 10;

  /**
   * The end of the disk reserve, which the logs need for deletes and for changes of the cluster
   * map.
   */
  private static final long LOG_RESERVE_BYTES = 8 << 20;

  private final boolean isSearched;

  /** Unless {@code isSearched}, the files that this instance writes give way in the page cache. */
  LargeWriteDirectory(Path path, boolean isSearched) throws IOException {
    super(path, NoLockFactory.INSTANCE);
    this.isSearched = isSearched;
    setReadAdvice(ADVISE_BY_CONTEXT);
    setGroupingFunction(NO_GROUPING);
  }

  /** Unlike Lucene's, this sync reports a failure. */
  @Override
  public void syncMetaData() throws IOException {
    try (FileChannel channel = FileChannel.open(getDirectory(), StandardOpenOption.READ)) {
      FileWriteMonitor.runWrite(() -> channel.force(/* metaData= */ true));
    }
  }

  @Override
  public IndexOutput createOutput(String name, IOContext context) throws IOException {
    Path path = getDirectory().resolve(name);
    OutputStream stream = new BlockStream(path);
    return new OutputStreamIndexOutput(path.toString(), name, stream, CHECKSUM_BUFFER_BYTES);
  }

  /**
   * Ignores {@code flush}, which would break the alignment. Confined to the thread that creates it.
   */
  private final class BlockStream extends OutputStream {
    private final Path path;
    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();

    /** Outside the heap once it is large, which saves the channel a copy. */
    private ByteBuffer block = ByteBuffer.allocate(CHECKSUM_BUFFER_BYTES);

    BlockStream(Path path) throws IOException {
      this.path = path;
      this.channel = FileChannel.open(path, CREATE_NEW, WRITE);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int copiedCount = 0; copiedCount < length; ) {
        if (!block.hasRemaining() && block.capacity() < BLOCK_BYTES) {
          block =
              arena
                  .allocate(Math.min(4L * block.capacity(), BLOCK_BYTES))
                  .asByteBuffer()
                  .put(block.flip());
        } else if (!block.hasRemaining()) {
          writeBlock();
          if (channel.position() % SYNC_INTERVAL_BYTES == 0) {
            syncInterval();
          }
        }
        int count = Math.min(length - copiedCount, block.remaining());
        block.put(bytes, offset + copiedCount, count);
        copiedCount += count;
      }
    }

    @Override
    public void close() throws IOException {
      try (channel;
          arena) {
        writeBlock();
        FileWriteMonitor.runWrite(() -> channel.force(/* metaData= */ true));
      }
    }

    private void syncInterval() throws IOException {
      FileWriteMonitor.runWrite(() -> channel.force(/* metaData= */ false));
      if (!isSearched) {
        PageCache.releaseInterval(path, channel.position());
      }
    }

    /**
     * A smaller file leaves only its own size, because a checkpoint or merge may be what frees the
     * disk.
     */
    private void checkFreeSpace() throws IOException {
      long requiredBytes =
          block.position() + Math.min(LOG_RESERVE_BYTES, channel.position() + block.position());
      long freeBytes = directory.toFile().getUsableSpace();
      if (freeBytes < requiredBytes) {
        throw new IOException(
            "No space left on device: the next block of %s needs %d free bytes, but the disk has %d"
                .formatted(path, requiredBytes, freeBytes));
      }
    }

    private void writeBlock() throws IOException {
      checkFreeSpace();
      block.flip();
      while (block.hasRemaining()) {
        FileWriteMonitor.runWrite(() -> channel.write(block));
      }
      block.clear();
    }
  }
}
