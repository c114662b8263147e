package com.kavra.search.engine.search.neighbor;

import com.kavra.search.engine.search.plan.NeighborFilter;
import com.kavra.search.engine.vector.CellRoute;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.model.mapping.FieldMapping;
import org.jspecify.annotations.Nullable;

/**
 * What one shard searches for a {@code knn} query.
 *
 * @param row the query's vector
 * @param limit the most neighbors to return
 * @param minRank no neighbor ranks lower
 * @param codebook null to rank every row by its similarity alone
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record NeighborQuery(
    FieldMapping field,
    byte[] row,
    int limit,
    float minRank,
    NeighborFilter filter,
    boolean expandsElements,
    @Nullable Codebook codebook,
    @Nullable CellRoute route) {}
