package com.kavra.search.engine.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.kavra.search.engine.IdHashIndex;
import com.kavra.search.engine.column.StoredColumnsFile;
import com.kavra.search.engine.element.ElementTermsFile;
import com.kavra.search.engine.forward.ForwardFile;
import com.kavra.search.engine.forward.ForwardFileWriter;
import com.kavra.search.engine.forward.StoredRows;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.IdSlots;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.ReadBatch;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.ordinals.OrdinalsFile;
import com.kavra.search.engine.ordinals.StoredOrdinals;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceFormat;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceWriter;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceWriter.DocumentCost;
import com.kavra.search.engine.postings.cooccurrence.FieldCooccurrences;
import com.kavra.search.engine.postings.cooccurrence.SegmentCooccurrences;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.source.SourceDictionary;
import com.kavra.search.engine.source.SplitRecords;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.engine.vector.file.SegmentVectors;
import com.kavra.search.scheduler.PageCache;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, memory-mapped leaf: an inverted index, an id table and compressed source records.
 * It holds almost nothing on the heap. {@link SegmentMetadata} gives the layout. Thread-safe.
 */
public final class Segment implements LeafContent, IdHashIndex {
  private final WorkingDirectory workingDirectory;
  private final LeafFiles files;
  private final List<Closeable> resources;
  private final SegmentMetadata metadata;
  private final DocumentRows rows;
  private final CheckedLongs longs;
  private final IdSlots idSlots;
  private final IdFilter idFilter;
  private final int documentCount;
  private final Map<Object, Long> fileSizes;
  private final long diskBytes;
  private final long searchedFileBytes;
  private final long rowFileBytes;
  private final SegmentPostings postings;
  private final @Nullable ForwardFile forwardFile;
  private final long estimatedForwardBytes;
  private final @Nullable OrdinalsFile ordinalsFile;
  private final @Nullable ElementTermsFile elementTermsFile;
  private final @Nullable SharedColumnsFile columnsFile;
  private final SegmentCooccurrences cooccurrences;
  private final SegmentVectors vectors;
  private final Map<CooccurrenceFormat, DocumentCost> cooccurrenceCosts;
  private final boolean areCooccurrencesComplete;

  /** The size of the files that every merge writes or links. */
  private final long requiredDiskBytes;

  @SuppressWarnings("MustBeClosedChecker") // The resources own the arena.
  private Segment(
      WorkingDirectory workingDirectory,
      LeafFiles files,
      @Nullable IdFilter knownIdFilter,
      @Nullable SharedColumnsFile knownColumnsFile,
      List<Closeable> resources)
      throws IOException {
    this.workingDirectory = workingDirectory;
    this.files = files;
    this.resources = resources;
    Directory directory = workingDirectory.getDirectory();
    metadata =
        SegmentMetadata.METADATA_FORMAT.readVersioned(
            directory,
            files.getFileName(SegmentMetadata.METADATA_EXTENSION),
            SegmentMetadata::readFrom);
    // Closing a shared arena interrupts every thread, so all source files have the same one.
    Arena arena = Arena.ofShared();
    resources.add(arena::close);
    MappedFile documents =
        MappedFile.open(
            workingDirectory,
            files.getFileName(SegmentMetadata.DOCUMENTS_EXTENSION),
            SegmentMetadata.DOCUMENTS_FORMAT,
            arena);
    List<MappedFile> sourceFiles = new ArrayList<>();
    for (int fileNumber = 0; fileNumber < metadata.sourceWriterIds().size(); fileNumber++) {
      sourceFiles.add(mapSourceFile(fileNumber, PageCache.Advice.RANDOM, arena));
    }
    rows = new DocumentRows(metadata, documents, sourceFiles);
    rowFileBytes =
        documents.mapping().byteSize()
            + directory.fileLength(files.getFileName(SegmentMetadata.METADATA_EXTENSION));
    documentCount = metadata.documentCount();
    longs = new CheckedLongs(documents, metadata.getCheckedLongsOffset());
    idSlots = IdSlots.forCapacity(documentCount);
    idFilter = knownIdFilter == null ? readIdFilter(longs, documentCount) : knownIdFilter;
    postings =
        SegmentPostings.open(
            workingDirectory.getDirectory(),
            files.baseName(),
            workingDirectory.getDamageRecorder());
    resources.add(postings);
    ordinalsFile =
        files.extensions().contains(OrdinalsFile.EXTENSION)
            ? OrdinalsFile.open(
                workingDirectory.getDirectory(),
                files.baseName(),
                postings,
                arena,
                workingDirectory.getDamageRecorder())
            : null;
    elementTermsFile =
        files.extensions().contains(ElementTermsFile.EXTENSION)
            ? ElementTermsFile.open(
                workingDirectory.getDirectory(),
                files.baseName(),
                arena,
                workingDirectory.getDamageRecorder())
            : null;
    if (knownColumnsFile != null) {
      knownColumnsFile.references().retain();
    }
    columnsFile =
        knownColumnsFile == null && files.extensions().contains(StoredColumnsFile.EXTENSION)
            ? SharedColumnsFile.open(
                workingDirectory, files.getFileName(StoredColumnsFile.EXTENSION))
            : knownColumnsFile;
    if (columnsFile != null) {
      resources.add(columnsFile.references()::release);
    }
    forwardFile =
        files.extensions().contains(ForwardFile.EXTENSION)
            ? ForwardFile.open(
                workingDirectory.getDirectory(),
                files.baseName(),
                documentCount,
                arena,
                workingDirectory.getDamageRecorder())
            : null;
    estimatedForwardBytes =
        forwardFile == null
            ? ForwardFileWriter.estimateBytes(postings)
            : forwardFile.getDiskBytes();
    cooccurrences =
        SegmentCooccurrences.open(
            workingDirectory.getDirectory(),
            files.baseName(),
            files.extensions(),
            documentCount,
            arena,
            workingDirectory.getDamageRecorder());
    cooccurrenceCosts =
        Maps.toMap(
            EnumSet.allOf(CooccurrenceFormat.class),
            format -> CooccurrenceWriter.estimateCost(postings, format));
    areCooccurrencesComplete = CooccurrenceWriter.isComplete(postings, cooccurrences);
    vectors = new SegmentVectors(workingDirectory, files, arena);
    fileSizes = workingDirectory.readFileSizes(files);
    diskBytes = fileSizes.values().stream().mapToLong(Long::longValue).sum();
    requiredDiskBytes = diskBytes - cooccurrences.getDiskBytes() - getForwardBytes();
    searchedFileBytes = diskBytes - streamSourceFileBytes().sum();
  }

  /** Opens {@code files} in the working directory, which the segment then owns. */
  public static Segment open(WorkingDirectory workingDirectory, LeafFiles files)
      throws IOException {
    return open(workingDirectory, files, /* idFilter= */ null, /* columnsFile= */ null);
  }

  /** Opens a segment whose {@code idFilter} may be known, which spares a pass over its ids. */
  static Segment open(
      WorkingDirectory workingDirectory,
      LeafFiles files,
      @Nullable IdFilter idFilter,
      @Nullable SharedColumnsFile columnsFile)
      throws IOException {
    List<Closeable> resources = new ArrayList<>();
    try {
      return new Segment(workingDirectory, files, idFilter, columnsFile, resources);
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(resources);
      throw e;
    }
  }

  /**
   * Returns an id for each file of a stored segment, by file name. Files with equal ids have equal
   * bytes. The files of stored format version 1 have none.
   */
  public static Map<String, String> readFileIds(Directory directory, LeafFiles files)
      throws IOException {
    Map<String, String> ids =
        SegmentMetadata.METADATA_FORMAT.readVersioned(
            directory,
            files.getFileName(SegmentMetadata.METADATA_EXTENSION),
            (input, version) ->
                version == SegmentMetadata.OLDEST_VERSION
                    ? new HashMap<>()
                    : SegmentMetadata.readFrom(input, version).getFileIds(files));
    // Each copy of a segment may write its own optional indexes.
    for (String extension : files.extensions()) {
      String fileName = files.getFileName(extension);
      if (OptionalIndexes.isIndexExtension(extension) && ids.containsKey(fileName)) {
        long seed = CheckedFile.readSeed(directory, fileName);
        ids.put(fileName, ids.get(fileName) + "." + seed);
      }
    }
    return ids;
  }

  /** Returns whether {@code fileName} holds source records, which only fetches and updates read. */
  public static boolean isSourceFile(String fileName) {
    return fileName.contains("." + SegmentMetadata.SOURCE_EXTENSION_PREFIX);
  }

  /** Returns whether a merge has ordered the documents by the topic of their text. */
  public boolean isClustered() {
    return metadata.isClustered();
  }

  public @Nullable StoredColumnsFile findColumnsFile() {
    return columnsFile == null ? null : columnsFile.file();
  }

  public @Nullable ElementTermsFile findElementTermsFile() {
    return elementTermsFile;
  }

  public SegmentCooccurrences getCooccurrences() {
    return cooccurrences;
  }

  /** Returns whether further co-occurrence files would add no index. */
  public boolean areCooccurrencesComplete() {
    return areCooccurrencesComplete;
  }

  /** Returns the size of the co-occurrence files. */
  public long getCooccurrenceBytes() {
    return getOptionalBytes() - getForwardBytes();
  }

  /** Returns the size of the forward index, or 0 if there is none. */
  public long getForwardBytes() {
    return forwardFile == null ? 0 : forwardFile.getDiskBytes();
  }

  /** Returns the size of all {@link OptionalIndexes}. */
  public long getOptionalBytes() {
    return diskBytes - requiredDiskBytes;
  }

  /** Returns about the size of a forward index of {@code currentCount} of the documents. */
  public long estimateForwardBytes(int currentCount) {
    return (long) ((double) estimatedForwardBytes * currentCount / Math.max(1, documentCount));
  }

  /** Returns about the size of the forward index if the segment lacks it, and otherwise 0. */
  public long estimateMissingForwardBytes() {
    return estimatedForwardBytes - getForwardBytes();
  }

  public SourceDictionary getDictionary() {
    return metadata.dictionary();
  }

  @Override
  public void prefaultPages() {
    rows.prefaultPages();
    postings.prefaultPages();
    cooccurrences.prefaultPages();
    if (forwardFile != null) {
      forwardFile.prefaultPages();
    }
    vectors.prefaultPages();
    if (columnsFile != null) {
      columnsFile.file().prefaultPages();
    }
  }

  /**
   * Reads the files that every search needs into memory, at the expense of cached sources, unless
   * they would take most of the page cache. Blocks.
   */
  public void loadIndexPages() throws IOException {
    if (searchedFileBytes < PageCache.estimateCapacityBytes() / 4 * 3) {
      workingDirectory.loadFiles(files, fileName -> !isSourceFile(fileName), () -> false);
    }
  }

  /**
   * Reads all files into memory and maps their pages. Returns false if it {@code shouldStop}.
   * Blocks.
   */
  public boolean tryLoadPages(BooleanSupplier shouldStop) throws IOException {
    workingDirectory.loadFiles(files, fileName -> !isSourceFile(fileName), shouldStop);
    workingDirectory.loadFiles(files, Segment::isSourceFile, shouldStop);
    prefaultPages();
    return !shouldStop.getAsBoolean();
  }

  /** Returns the size of each file by its identity, which hard links to one file share. */
  public Map<Object, Long> getFileSizes() {
    return fileSizes;
  }

  /** Returns the size of all files but those of the sources. */
  public long getSearchedFileBytes() {
    return searchedFileBytes;
  }

  /** Returns the size of the two files that locate the sources. */
  public long getRowFileBytes() {
    return rowFileBytes;
  }

  /** Returns the size of the records in the source files that no document has. */
  public long getUnreferencedSourceBytes() {
    return metadata.unreferencedSourceBytes();
  }

  /** Returns the share of the disk bytes that {@code currentCount} of the documents need. */
  public double estimateUsedShare(int currentCount) {
    return (1 - (double) metadata.unreferencedSourceBytes() / requiredDiskBytes)
        * currentCount
        / getDocumentCount();
  }

  /** Returns the most positions of one term that a merge holds beside those of each document. */
  public int getMaxLaterPositionCount() {
    return postings.getMaxLaterPositionCount();
  }

  /** Returns the bytes that a merge writes for {@code currentCount} of the documents. */
  public long estimateMergeBytes(int currentCount, SourceFileLimits limits) {
    double usedShare = estimateUsedShare(currentCount);
    long linkedBytes = 0;
    if (1 - usedShare < limits.maxUnreferencedShare()) {
      int maxLinkedCount = currentCount / limits.minLinkedRecordCount();
      int minCopiedCount = Math.max(0, rows.getSourceFileCount() - maxLinkedCount);
      linkedBytes = streamSourceFileBytes().sorted().skip(minCopiedCount).sum();
    }
    return (long) (usedShare * (requiredDiskBytes - linkedBytes));
  }

  /** Returns the most that each document adds to co-occurrence files of {@code format}. */
  public DocumentCost getCooccurrenceCost(CooccurrenceFormat format) {
    return requireNonNull(cooccurrenceCosts.get(format));
  }

  /** Like {@link #estimateMergeBytes}, for a merge that links every source file. */
  public long estimateLinkingMergeBytes(int currentCount) {
    return (long)
        ((double) (requiredDiskBytes - streamSourceFileBytes().sum())
            * currentCount
            / documentCount);
  }

  /**
   * Returns the most that a merge copies from one source file in order to drop its dead records.
   */
  public long getMaxSourceFileCopyBytes(SourceFileLimits limits) {
    return (long) Math.ceil((1 - limits.maxUnreferencedShare()) * (double) getMaxSourceFileBytes());
  }

  /** Returns whether {@link #createSplit} can divide the documents. */
  public boolean canSplit() {
    return streamSourceFileBytes().filter(byteCount -> byteCount > 0).count() > 1;
  }

  /** Returns by document the half, 0 or 1, that gets it. The halves share no source file. */
  public IntUnaryOperator createSplit() {
    int[] halves = new int[rows.getSourceFileCount()];
    long[] halfBytes = new long[2];
    for (int fileNumber = 0; fileNumber < halves.length; fileNumber++) {
      halves[fileNumber] = halfBytes[0] <= halfBytes[1] ? 0 : 1;
      halfBytes[halves[fileNumber]] += rows.getSourceFileBytes(fileNumber);
    }
    return document -> halves[rows.readRow(document).stored().fileNumber()];
  }

  public long getMaxSourceFileBytes() {
    return streamSourceFileBytes().max().orElse(0);
  }

  @Override
  public int getDocumentCount() {
    return documentCount;
  }

  @Override
  public int getLiveDocumentLimit(int documentCount) {
    return metadata.liveDocumentLimit();
  }

  @Override
  public int findDocument(DocumentKey key, int documentCount, IntPredicate filter) {
    if (idFilter.getMissingBits(key.hash()) != 0) {
      return NOT_FOUND;
    }
    for (int slot = idSlots.getFirstSlot(key.hash()); ; slot = idSlots.getNextSlot(slot)) {
      int entry = readIdEntry(slot);
      if (entry == IdSlots.EMPTY) {
        return NOT_FOUND;
      }
      int document = idSlots.getDocument(entry);
      if (idSlots.matchesFingerprint(entry, key.hash())
          && filter.test(document)
          && Arrays.equals(getId(document), key.id())) {
        return document;
      }
    }
  }

  @Override
  public void guessDocuments(long[] idHashes, int[] guessedDocuments) {
    for (int i = 0; i < guessedDocuments.length; i++) {
      guessedDocuments[i] = Long.bitCount(idFilter.getMissingBits(idHashes[i]));
    }
    // A loop of its own, so that the cache misses overlap. An absent id loads slot 0.
    long sum = 0;
    for (int i = 0; i < guessedDocuments.length; i++) {
      int presentMask = (guessedDocuments[i] - 1) >> (Integer.SIZE - 1);
      sum += longs.touch(getSlotIndex(idSlots.getFirstSlot(idHashes[i]) & presentMask));
    }
    Prefetch.consume(sum);
    for (int i = 0; i < guessedDocuments.length; i++) {
      guessedDocuments[i] = guessedDocuments[i] == 0 ? guessDocument(idHashes[i]) : NOT_FOUND;
    }
  }

  @Override
  public long touchDocument(int document) {
    return rows.touchRow(document) + getPartitionOrdinal(document);
  }

  @Override
  public long touchSourceRecord(int document) {
    return rows.touchRecord(document);
  }

  @Override
  public void addSourceTo(ReadBatch batch, int document) {
    rows.addRecordTo(batch, document);
  }

  @Override
  public void addIdTo(ReadBatch batch, int document) {
    rows.addStoredIdTo(batch, document);
  }

  @Override
  public byte[] getId(int document) {
    return rows.getId(document);
  }

  @Override
  public long touchIdHash(int document) {
    return longs.touch(document);
  }

  @Override
  public long getIdHash(int document) {
    return longs.get(document);
  }

  @Override
  public int getPartitionOrdinal(int document) {
    return metadata.partitions().getOrdinal(document);
  }

  @Override
  public IntToLongFunction createPartitionMatcher(IntSet partitionOrdinals) {
    IntToLongFunction matcher = metadata.partitions().createMatcher(partitionOrdinals);
    return wordIndex ->
        matcher.applyAsLong(wordIndex)
            & -1L >>> -Math.min(Long.SIZE, documentCount - wordIndex * Long.SIZE);
  }

  @Override
  public BytesRef readSourceRecord(int document) {
    return rows.readRecord(document, /* isHeadOnly= */ false);
  }

  @Override
  public BytesRef readSourceHead(int document) {
    return SplitRecords.getHead(rows.readRecord(document, /* isHeadOnly= */ true));
  }

  @Override
  public int getSourceRecordLength(int document) {
    return rows.readRow(document).recordLength();
  }

  @Override
  public void visitDocuments(long minHash, long maxHash, IntConsumer visitor) {
    idSlots.visitDocuments(this::readIdEntry, minHash, maxHash, visitor);
  }

  @Override
  public long getDeletedAtMillis(int document) {
    long tombstoneIndex = (long) document - metadata.liveDocumentLimit();
    return longs.get(tombstoneIndex + documentCount + idSlots.slotCount() / 2);
  }

  @Override
  public int[] getInvertedFields() {
    return postings.getFieldOrdinals();
  }

  @Override
  public @Nullable FieldTerms getTerms(int fieldOrdinal, int documentCount) {
    return postings.findField(fieldOrdinal);
  }

  @Override
  public @Nullable FieldCooccurrences findCooccurrences(int fieldOrdinal) {
    return cooccurrences.findField(fieldOrdinal);
  }

  @Override
  public @Nullable StoredRows findForwardIndex(int fieldOrdinal) {
    return forwardFile == null ? null : forwardFile.findField(fieldOrdinal);
  }

  @Override
  public @Nullable StoredOrdinals findStoredOrdinals(int fieldOrdinal) {
    return ordinalsFile == null ? null : ordinalsFile.findField(fieldOrdinal);
  }

  @Override
  public @Nullable FieldLengths getFieldLengths(int fieldOrdinal) {
    return postings.findField(fieldOrdinal);
  }

  @Override
  public Map<Integer, ? extends FieldVectors> getVectors() {
    return vectors.getFields();
  }

  public SegmentVectors getVectorFiles() {
    return vectors;
  }

  @Override
  public LeafFiles linkFiles(int documentCount, Path targetDirectory, String baseName)
      throws IOException {
    return workingDirectory.linkTo(targetDirectory, files, baseName);
  }

  @Override
  public void verifyChecksums() throws IOException {
    workingDirectory.verifyChecksums(files, _ -> false);
  }

  @Override
  public long getMemoryBytes() {
    return metadata.partitions().getMemoryBytes()
        + idFilter.getMemoryBytes()
        + (elementTermsFile == null ? 0 : elementTermsFile.getMemoryBytes())
        + (columnsFile == null ? 0 : columnsFile.file().getMemoryBytes())
        + postings.getMemoryBytes()
        + cooccurrences.getMemoryBytes();
  }

  @Override
  public long getDiskBytes() {
    return diskBytes;
  }

  @Override
  public void delete() throws IOException {
    IOUtils.close(resources);
    workingDirectory.delete(files);
  }

  LeafFiles getFiles() {
    return files;
  }

  @Nullable SharedColumnsFile findSharedColumnsFile() {
    return columnsFile;
  }

  IdFilter getIdFilter() {
    return idFilter;
  }

  SegmentMetadata getMetadata() {
    return metadata;
  }

  SegmentPostings getPostings() {
    return postings;
  }

  DocumentRows getRows() {
    return rows;
  }

  /** Maps a source file until {@code arena} is closed. */
  MappedFile mapSourceFile(int fileNumber, PageCache.Advice advice, Arena arena)
      throws IOException {
    MappedFile file =
        MappedFile.open(
            workingDirectory, getSourceFileName(fileNumber), SegmentMetadata.SOURCE_FORMAT, arena);
    file.adviseAccess(advice);
    return file;
  }

  String getSourceFileName(int fileNumber) {
    return files.getFileName(SegmentMetadata.getSourceExtension(fileNumber));
  }

  private static IdFilter readIdFilter(CheckedLongs idHashes, int documentCount) {
    IdFilter filter = new IdFilter(documentCount);
    for (int document = 0; document < documentCount; document++) {
      filter.add(idHashes.get(document));
    }
    return filter;
  }

  private LongStream streamSourceFileBytes() {
    return IntStream.range(0, rows.getSourceFileCount()).mapToLong(rows::getSourceFileBytes);
  }

  private int guessDocument(long idHash) {
    for (int slot = idSlots.getFirstSlot(idHash); ; slot = idSlots.getNextSlot(slot)) {
      int entry = readIdEntry(slot);
      if (entry == IdSlots.EMPTY || idSlots.matchesFingerprint(entry, idHash)) {
        return idSlots.getDocument(entry);
      }
    }
  }

  /** Returns the index of the long that holds a slot of the id table. */
  private long getSlotIndex(int slot) {
    return (long) documentCount + (slot >>> 1);
  }

  private int readIdEntry(int slot) {
    return (int) (longs.get(getSlotIndex(slot)) >>> (slot & 1) * Integer.SIZE);
  }
}
