package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.engine.search.result.FetchedDocument;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator knows of one node's snapshots: the reply to the query, as follow-ups have
 * extended it. Confined to the search's scope.
 */
final class NodeResult {
  private final SearchedIndex index;
  private NodeReply<QueryReply> reply;
  private PartialResult partialResult;

  /** By index of the hit. An extension only appends hits, so the indexes stay valid. */
  private final List<@Nullable FetchedDocument> documents = new ArrayList<>(0);

  NodeResult(SearchedIndex index, NodeReply<QueryReply> reply) {
    this.index = index;
    this.reply = reply;
    partialResult = reply.body().result();
    addReplyDocuments();
  }

  /** Replaces the placeholder of a deferred item by its result. */
  void completeDeferredReply(QueryReply body) {
    reply = reply.withBody(body, reply.timing());
    partialResult = body.result();
    addReplyDocuments();
  }

  private void addReplyDocuments() {
    documents.addAll(Collections.nCopies(reply.body().firstDocumentIndex(), null));
    documents.addAll(reply.body().documents());
  }

  SearchedIndex getIndex() {
    return index;
  }

  NodeReply<QueryReply> getReply() {
    return reply;
  }

  PartialResult getPartialResult() {
    return partialResult;
  }

  /** Takes from {@code extended} the parts that {@code extension} asked for. */
  void applyExtension(QueryMessages.Extension extension, PartialResult extended) {
    PartialResult hits = extension.needsHits() ? extended : partialResult;
    PartialResult count = extension.needsCount() ? extended : partialResult;
    partialResult = new PartialResult(hits.result().withHitCountOf(count.result()), hits.cutoff());
  }

  @Nullable FetchedDocument findDocument(int hitIndex) {
    return hitIndex < documents.size() ? documents.get(hitIndex) : null;
  }

  void addDocuments(List<Integer> hitIndexes, List<FetchedDocument> fetched) {
    for (int i = 0; i < fetched.size(); i++) {
      while (documents.size() <= hitIndexes.get(i)) {
        documents.add(null);
      }
      documents.set(hitIndexes.get(i), fetched.get(i));
    }
  }
}
