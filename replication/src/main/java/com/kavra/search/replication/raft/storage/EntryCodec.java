package com.kavra.search.replication.raft.storage;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.NodeIdCodecs;

/** The encoding of an entry, on disk and on the wire. */
public final class EntryCodec implements Codec<LogEntry> {
  public static final EntryCodec INSTANCE = new EntryCodec();

  private EntryCodec() {}

  @Override
  public void write(BinaryWriter writer, LogEntry entry) {
    writer.writeVarLong(entry.term()).writeVarLong(entry.index());
    switch (entry) {
      case LogEntry.Data data -> writer.writeBoolean(true).writeByteArray(data.payload());
      case LogEntry.Configuration configuration ->
          NodeIdCodecs.NODE_LIST.write(writer.writeBoolean(false), configuration.voters());
    }
  }

  @Override
  public LogEntry read(BinaryReader reader) {
    long term = reader.readVarLong();
    long index = reader.readVarLong();
    return reader.readBoolean()
        ? new LogEntry.Data(term, index, reader.readByteArray())
        : new LogEntry.Configuration(term, index, NodeIdCodecs.NODE_LIST.read(reader));
  }
}
