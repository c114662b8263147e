package com.kavra.search.engine.segment;

import com.kavra.search.engine.segment.DocumentSelection.Input;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.FilterLeafReader.FilterTerms;
import org.apache.lucene.index.FilterLeafReader.FilterTermsEnum;
import org.apache.lucene.index.MultiPostingsEnum;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.ReaderSlice;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The postings of a {@link DocumentSelection} under their new document numbers, for one pass by a
 * Lucene postings writer. No text is analysed again.
 */
final class MergedFields extends Fields {
  private final List<Input> inputs;
  private final DocumentMap[] documentMaps;
  private final List<String> sortedNames;
  private final Runnable cancellationCheck;

  MergedFields(
      DocumentSelection selection, List<SegmentMetadata.Field> fields, Runnable cancellationCheck) {
    this.inputs = selection.getInputs();
    this.documentMaps =
        inputs.stream()
            .map(input -> new DocumentMap(input.documentMap(), selection.getLiveDocumentLimit()))
            .toArray(DocumentMap[]::new);
    this.sortedNames = fields.stream().map(SegmentMetadata.Field::getLuceneName).sorted().toList();
    this.cancellationCheck = cancellationCheck;
  }

  @Override
  public Iterator<String> iterator() {
    return sortedNames.iterator();
  }

  @Override
  public int size() {
    return sortedNames.size();
  }

  @Override
  public @Nullable Terms terms(String name) throws IOException {
    List<Terms> inputTerms = new ArrayList<>();
    List<ReaderSlice> slices = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      int documentCount = inputs.get(i).documentMap().length;
      Terms terms = inputs.get(i).content().getTerms(Integer.parseInt(name), documentCount);
      if (terms != null) {
        inputTerms.add(terms);
        slices.add(new ReaderSlice(0, documentCount, i));
      }
    }
    if (inputTerms.isEmpty()) {
      return null;
    }
    return new FilterTerms(
        new MultiTerms(inputTerms.toArray(Terms[]::new), slices.toArray(ReaderSlice[]::new))) {
      @Override
      public TermsEnum iterator() throws IOException {
        return new MergedTermsEnum(in.iterator());
      }
    };
  }

  private final class MergedTermsEnum extends FilterTermsEnum {
    private final MergedPostingsEnum merged = new MergedPostingsEnum();

    MergedTermsEnum(TermsEnum concatenatedTerms) {
      super(concatenatedTerms);
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
      cancellationCheck.run();
      merged.reset((MultiPostingsEnum) in.postings(merged.parts, flags));
      return merged;
    }
  }

  /** Reads the postings of each input in turn, and leaves out the documents not selected. */
  private final class MergedPostingsEnum extends PostingsEnum {
    private @Nullable MultiPostingsEnum parts;
    private MultiPostingsEnum.EnumWithSlice[] partArray = {};
    private int partCount;
    private int partIndex;
    private PostingsEnum postings = this;
    private DocumentMap documentMap = documentMaps[0];
    private int document;

    void reset(MultiPostingsEnum newParts) {
      parts = newParts;
      partArray = newParts.getSubs();
      partCount = newParts.getNumSubs();
      document = -1;
      selectPart(0);
    }

    @Override
    public int nextDoc() throws IOException {
      while (true) {
        int oldDocument = postings.nextDoc();
        if (oldDocument != NO_MORE_DOCS) {
          document = documentMap.get(oldDocument);
          if (document != DocumentSelection.SKIPPED) {
            return document;
          }
        } else if (partIndex + 1 < partCount) {
          selectPart(partIndex + 1);
        } else {
          document = NO_MORE_DOCS;
          return document;
        }
      }
    }

    private void selectPart(int index) {
      partIndex = index;
      postings = partArray[index].postingsEnum;
      documentMap = documentMaps[partArray[index].slice.readerIndex()];
    }

    @Override
    public int docID() {
      return document;
    }

    @Override
    public int advance(int target) throws IOException {
      return slowAdvance(target);
    }

    @Override
    public long cost() {
      return parts == null ? 0 : parts.cost();
    }

    @Override
    public int freq() throws IOException {
      return postings.freq();
    }

    @Override
    public int nextPosition() throws IOException {
      return postings.nextPosition();
    }

    @Override
    public int startOffset() {
      return -1;
    }

    @Override
    public int endOffset() {
      return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
      return null;
    }
  }
}
