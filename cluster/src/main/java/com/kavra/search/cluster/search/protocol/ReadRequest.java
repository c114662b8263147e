package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.List;

/**
 * Asks one node to read some partitions of one index.
 *
 * @param requestId unique among the sender's requests; names the read in probes and releases
 * @param searchId equal for all requests of one client read, whatever their index
 * @param newestGeneration the coordinator reads every generation up to this one without being told
 * @param timeoutMillis the read is cancelled if it has not ended by then
 * @param toleratesQueueing whether an overloaded node should queue the read for longer than usual,
 *     because rejecting it would waste the work of many other nodes
 * @param releasedIds earlier reads of the sender that are no longer needed
 */
public record ReadRequest<Q>(
    long requestId,
    long searchId,
    IndexId indexId,
    long schemaEpoch,
    int newestGeneration,
    long timeoutMillis,
    boolean toleratesQueueing,
    List<ShardTarget> targets,
    List<Long> releasedIds,
    Q body) {

  static <Q> Codec<ReadRequest<Q>> createCodec(Codec<Q> bodyCodec) {
    return Codec.of(
        (writer, request) -> {
          writer
              .writeLong(request.requestId)
              .writeLong(request.searchId)
              .writeLong(request.indexId.value())
              .writeVarLong(request.schemaEpoch)
              .writeVarInt(request.newestGeneration)
              .writeVarLong(request.timeoutMillis)
              .writeBoolean(request.toleratesQueueing)
              .writeList(request.targets, ShardTarget.CODEC::write)
              .writeList(request.releasedIds, BinaryWriter::writeLong);
          bodyCodec.write(writer, request.body);
        },
        reader ->
            new ReadRequest<>(
                reader.readLong(),
                reader.readLong(),
                new IndexId(reader.readLong()),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readList(ShardTarget.CODEC::read),
                reader.readList(BinaryReader::readLong),
                bodyCodec.read(reader)));
  }
}
