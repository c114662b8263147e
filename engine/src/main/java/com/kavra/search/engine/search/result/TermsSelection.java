package com.kavra.search.engine.search.result;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.kavra.search.model.codec.Codec;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/**
 * Which buckets of its root terms aggregations one shard computes and returns. A root terms
 * aggregation is at the top level, or below single-bucket aggregations only. See {@link
 * TermsResolver}.
 *
 * @param bucketLimit a shard may leave out the buckets beyond this many
 * @param path the indexes that lead to the only aggregation to compute; empty to compute all
 * @param hashBitCount only keys whose hash has {@code hashBits} in this many low bits get a bucket
 * @param sortedHashes unless empty, only keys with one of these hashes get a bucket
 */
public record TermsSelection(
    int bucketLimit, List<Integer> path, int hashBitCount, long hashBits, List<Long> sortedHashes) {
  public static final TermsSelection ALL = selectAll(BucketLimits.MAX_COLLECTED_BUCKETS);
  public static final Codec<TermsSelection> CODEC = Codec.ofRecord(TermsSelection.class);

  /** A shard that cannot rank its buckets by count returns up to this multiple of its limit. */
  public static final int UNRANKED_LIMIT_FACTOR = 4;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** Returns the bucket limit for each of {@code shardCount} shards. */
  public static int computeBucketLimit(int shardCount) {
    return Math.max(
        1, BucketLimits.MAX_COLLECTED_BUCKETS / UNRANKED_LIMIT_FACTOR / Math.max(1, shardCount));
  }

  /** Returns the selection of every key of every aggregation. */
  public static TermsSelection selectAll(int bucketLimit) {
    return new TermsSelection(bucketLimit, List.of(), 0, 0, List.of());
  }

  public static long computeHash(BytesRef keyword) {
    return HASHER.hashBytesToLong(keyword.bytes, keyword.offset, keyword.length);
  }

  /** Returns a hash that is equal for keys that are merged, such as 1 and 1.0. */
  public static long computeHash(SortValue key) {
    return key instanceof SortValue.OfString(String keyword)
        ? computeHash(new BytesRef(keyword))
        : HashCommon.murmurHash3(Double.doubleToLongBits(key.toDouble()));
  }

  public boolean selectsAllKeys() {
    return hashBitCount == 0 && sortedHashes.isEmpty();
  }

  public boolean selectsHash(long hash) {
    return (hash & ((1L << hashBitCount) - 1)) == hashBits
        && (sortedHashes.isEmpty() || Collections.binarySearch(sortedHashes, hash) >= 0);
  }

  /** Returns this selection for the children of the first aggregation on its path. */
  public TermsSelection selectChildren() {
    return path.isEmpty()
        ? this
        : new TermsSelection(
            bucketLimit, path.subList(1, path.size()), hashBitCount, hashBits, sortedHashes);
  }
}
