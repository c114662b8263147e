package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.lucene.util.FixedBitSet;

/** Unites sets of any size in a bitmap of the leaf, in bounded steps. Not thread-safe. */
final class BitmapUnionBuilder {
  private final FixedBitSet union;
  private final Queue<DocumentSet> pendingSets = new ArrayDeque<>();

  // What remains of the current set: the members of a small one, or the windows of a large one.
  private DocumentSet documents = DocumentSet.getEmptySet();
  private DocumentSetReader members = new DocumentSetReader(documents);
  private Window window = new Window(BlockSet.EMPTY);

  BitmapUnionBuilder(int maxDocument) {
    CurrentTask.reserveMemory(maxDocument / Byte.SIZE);
    this.union = new FixedBitSet(maxDocument);
  }

  void addSet(DocumentSet set) {
    pendingSets.add(set);
  }

  /**
   * Does one step, and returns its work in postings or words. That is 0 once the bitmap has every
   * set.
   */
  int advance(Scratch scratch) {
    if (members.hasMore()) {
      return addMembers(scratch);
    }
    if (window.moveToNext()) {
      return addWindow(scratch);
    }
    if (pendingSets.isEmpty()) {
      return 0;
    }
    documents = pendingSets.remove();
    if (documents.getSize() > union.getBits().length / 2) {
      window = new Window(BlockSet.coverLeaf(union.length()).intersect(documents.getBlocks()));
    } else {
      members = new DocumentSetReader(documents);
    }
    return 1;
  }

  DocumentSet build() {
    return DocumentSet.fromBits(union);
  }

  private int addMembers(Scratch scratch) {
    int[] batch = scratch.borrowInts();
    int count = members.readBatch(batch);
    DocumentSet.setBits(batch, 0, count, 0, union.getBits());
    scratch.release(batch);
    return count;
  }

  private int addWindow(Scratch scratch) {
    long[] words = scratch.borrowLongs();
    window.copyWords(union.getBits(), words);
    documents.orWords(window, words, scratch);
    window.storeWords(words, union.getBits());
    scratch.release(words);
    return window.getWordCount();
  }
}
