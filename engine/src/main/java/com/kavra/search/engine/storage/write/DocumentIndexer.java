package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.storage.state.TokenPipeline;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.document.ParsedDocument;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Analyses documents on the writer thread and passes them to the store, in bounded memory. A node
 * handles one large document at a time, over all its shards. Confined to the writer thread.
 */
final class DocumentIndexer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DocumentIndexer.class);

  /** Guards the share of this process's heap that {@link #MAX_MEMORY_BYTES} names. */
  private static final Object LARGE_DOCUMENT_LOCK = new Object();

  /** More than any leader with this heap size grants, and than release 0.1.0 could analyse. */
  private static final long MAX_MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 2;

  private final TokenPipeline tokenPipeline;
  private final DocumentPreparer preparer;

  DocumentIndexer(TokenPipeline tokenPipeline, DocumentPreparer preparer) {
    this.tokenPipeline = tokenPipeline;
    this.preparer = preparer;
  }

  /**
   * Passes the analysed form of {@code parsed} to {@code store}, or throws a 413 if that needs more
   * than {@code maxMemoryBytes}.
   */
  void indexDocument(
      String id, ParsedDocument parsed, long maxMemoryBytes, Consumer<PreparedDocument> store) {
    PreparedDocument ordinary = preparer.prepareOrdinary(parsed);
    if (ordinary != null) {
      store.accept(ordinary);
      return;
    }
    synchronized (LARGE_DOCUMENT_LOCK) {
      store.accept(prepareLarge(id, parsed, maxMemoryBytes));
      tokenPipeline.finishTasks();
    }
  }

  /**
   * A document that is within the entry's budget cannot be refused, because other replicas accept
   * it. If it does not fit this heap, failing would stop the node at every replay of the log. The
   * budget is charged for all its tokens, or replicas would defer different writes.
   */
  private PreparedDocument prepareLarge(String id, ParsedDocument parsed, long maxMemoryBytes) {
    TokenCounter counter = new TokenCounter(parsed, Math.min(maxMemoryBytes, MAX_MEMORY_BYTES));
    TokenCounter fullCounter = counter;
    if (!preparer.tryCountTokens(parsed, counter)) {
      fullCounter = new TokenCounter(parsed, maxMemoryBytes);
      if (maxMemoryBytes <= MAX_MEMORY_BYTES || !preparer.tryCountTokens(parsed, fullCounter)) {
        throw ErrorType.TOO_LARGE.createException(
            "[%s]: indexing the document needs more than the limit of %d bytes of memory, a third of the heap; shorten it, or map fewer sub-fields",
            id, maxMemoryBytes);
      }
      LOGGER.error(
          "Document [{}] is stored whole, but only its first {} tokens fit this node's heap and are searchable; write it again",
          id,
          counter.getTokenCount());
    }
    return preparer.prepareCounted(parsed, counter.getTokenCount(), fullCounter.getIndexingBytes());
  }
}
