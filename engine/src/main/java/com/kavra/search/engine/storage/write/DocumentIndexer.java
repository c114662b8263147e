package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.scheduler.memory.HeapReservation;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Analyses documents on the writer thread and passes them to the store, in bounded memory. A node
 * handles one large document at a time, over all its shards. Confined to the writer thread.
 */
final class DocumentIndexer {

  private final EngineContext context;
  private final DocumentPreparer preparer;

  DocumentIndexer(EngineContext context, DocumentPreparer preparer) {
    this.context = context;
    this.preparer = preparer;
  }

  /**
   * Passes the analysed form of {@code parsed} to {@code store}, or throws a 413 or 429 if that
   * exceeds {@code budget} or a limit of an analyzer. With {@link WriteBudget#UNLIMITED} it omits
   * such fields instead.
   */
  void indexDocument(
      String id, ParsedDocument parsed, WriteBudget budget, Consumer<PreparedDocument> store) {
    PreparedDocument ordinary = tryPrepareOrdinary(parsed, budget);
    if (ordinary != null) {
      store.accept(ordinary);
      return;
    }
    DocumentMemory.lockLargeDocument();
    TokenCounter counter = countTokens(id, parsed, budget);
    long maxMemoryBytes = context.settings().maxDocumentMemoryBytes();
    try (var _ =
        HeapReservation.reserveAndAwaitBytes(
            Math.min(counter.getTokenMemoryBytes(), maxMemoryBytes))) {
      store.accept(preparer.prepareCounted(parsed, counter, maxMemoryBytes));
      context.tokenPipeline().finishTasks();
    }
  }

  private @Nullable PreparedDocument tryPrepareOrdinary(ParsedDocument parsed, WriteBudget budget) {
    try {
      return preparer.prepareOrdinary(parsed, budget.entryVersion());
    } catch (KavraException e) {
      if (budget.documentMemoryBytes() != TokenCounter.UNLIMITED) {
        throw e;
      }
      return null;
    }
  }

  private TokenCounter countTokens(String id, ParsedDocument parsed, WriteBudget budget) {
    long maxMemoryBytes = budget.documentMemoryBytes();
    TokenCounter counter = new TokenCounter(parsed, maxMemoryBytes);
    if (!preparer.tryCountTokens(parsed, counter, budget.entryVersion())) {
      throw ErrorType.TOO_LARGE.createException(
          "[%s]: indexing the document needs more than the limit of %d bytes of memory, a third of the heap; shorten it, or map fewer sub-fields",
          id, maxMemoryBytes);
    }
    long freeBytes = budget.heapState().freeBytes();
    if (counter.getMemoryBytes() > freeBytes) {
      throw ErrorType.BUSY.createException(
          "[%s]: indexing the document needs %d bytes of memory, but the free heap on a node of the shard limits it to %d; retry later",
          id, counter.getMemoryBytes(), freeBytes);
    }
    return counter;
  }
}
