package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.ParsedDocument;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Analyses documents on the writer thread and passes them to the store, in bounded memory. A node
 * handles one large document at a time, over all its shards. Confined to the writer thread.
 */
final class DocumentIndexer {

  /** Guards the share of this process's heap that one document may take. */
  private static final Object LARGE_DOCUMENT_LOCK = new Object();

  private final EngineContext context;
  private final DocumentPreparer preparer;

  DocumentIndexer(EngineContext context, DocumentPreparer preparer) {
    this.context = context;
    this.preparer = preparer;
  }

  /**
   * Passes the analysed form of {@code parsed} to {@code store}, or throws a 413 if that needs more
   * than {@code maxMemoryBytes} or exceeds a limit of an analyzer. With {@link
   * TokenCounter#UNLIMITED} it omits such fields instead.
   */
  void indexDocument(
      String id, ParsedDocument parsed, long maxMemoryBytes, Consumer<PreparedDocument> store) {
    PreparedDocument ordinary = tryPrepareOrdinary(parsed, maxMemoryBytes);
    if (ordinary != null) {
      store.accept(ordinary);
      return;
    }
    synchronized (LARGE_DOCUMENT_LOCK) {
      store.accept(prepareLarge(id, parsed, maxMemoryBytes));
      context.tokenPipeline().finishTasks();
    }
  }

  private @Nullable PreparedDocument tryPrepareOrdinary(
      ParsedDocument parsed, long maxMemoryBytes) {
    try {
      return preparer.prepareOrdinary(parsed);
    } catch (KavraException e) {
      if (maxMemoryBytes != TokenCounter.UNLIMITED) {
        throw e;
      }
      return null;
    }
  }

  private PreparedDocument prepareLarge(String id, ParsedDocument parsed, long maxMemoryBytes) {
    TokenCounter counter = new TokenCounter(parsed, maxMemoryBytes);
    if (!preparer.tryCountTokens(parsed, counter)) {
      throw ErrorType.TOO_LARGE.createException(
          "[%s]: indexing the document needs more than the limit of %d bytes of memory, a third of the heap; shorten it, or map fewer sub-fields",
          id, maxMemoryBytes);
    }
    return preparer.prepareCounted(parsed, counter, context.settings().maxDocumentMemoryBytes());
  }
}
