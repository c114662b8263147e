package com.kavra.search.engine.vector;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;

/**
 * The first cells of a {@link CellRanking}. A coordinator computes it once, so that a shard scans
 * the codebook only if it needs further cells. It changes no answer.
 *
 * @param ownCell the cell without a limit
 * @param cells in ascending order of their {@code bounds}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record CellRoute(int ownCell, CellLimits limits, int[] cells, float[] bounds) {
  public static final Codec<CellRoute> CODEC =
      Codec.of(CellRoute::writeRoute, CellRoute::readRoute);

  private static void writeRoute(BinaryWriter writer, CellRoute route) {
    int count = Math.min(route.cells.length, route.bounds.length);
    writer
        .writeVarInt(route.ownCell)
        .writeFloat(route.limits.gain())
        .writeFloat(route.limits.intercept())
        .writeFloat(route.limits.offsetUnit())
        .writeFloat(route.limits.radiusWeight())
        .writeVarInt(count);
    for (int i = 0; i < count; i++) {
      writer.writeVarInt(route.cells[i]).writeFloat(route.bounds[i]);
    }
  }

  private static CellRoute readRoute(BinaryReader reader) {
    int ownCell = reader.readVarInt();
    CellLimits limits =
        new CellLimits(
            reader.readFloat(), reader.readFloat(), reader.readFloat(), reader.readFloat());
    int[] cells = new int[reader.readVarInt()];
    float[] bounds = new float[cells.length];
    for (int i = 0; i < cells.length; i++) {
      cells[i] = reader.readVarInt();
      bounds[i] = reader.readFloat();
    }
    return new CellRoute(ownCell, limits, cells, bounds);
  }
}
