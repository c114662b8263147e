package com.kavra.search.acceptance.golden;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.Token;
import com.kavra.search.engine.search.CompactSearch;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.ParsedSearch;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Computes the results that two releases must agree on, each by a description of its input. */
final class GoldenOutputs {
  private static final IndexSchema SCHEMA = GoldenIndex.DEFINITION.schema();

  private GoldenOutputs() {}

  static Map<String, String> computeTokenHashes() throws IOException {
    Map<String, String> hashes = new LinkedHashMap<>();
    List<String> texts = GoldenFiles.readInputs("texts.txt");
    for (String analysis : GoldenFiles.readInputs("analyzers.jsonl")) {
      IndexSchema schema =
          GoldenIndex.createDefinition("{\"analysis\":" + analysis + "}", "{}").schema();
      Hasher hasher = Hashing.murmur3_128().newHasher();
      for (Token token :
          IndexAnalyzers.forSettings(schema.analysis()).getAnalyzer("a").listTokens(texts)) {
        hasher
            .putString(token.term(), UTF_8)
            .putInt(token.startOffset())
            .putInt(token.endOffset())
            .putInt(token.position())
            .putInt(token.positionLength());
      }
      hashes.put(analysis, hasher.hash().toString());
    }
    return hashes;
  }

  /** A request carries its statistics by position, so the order of the keys is a format. */
  static Map<String, String> compileSearches() throws IOException {
    Map<String, String> outputs = new LinkedHashMap<>();
    for (String body : GoldenFiles.readInputs("searches.jsonl")) {
      CompiledSearch search =
          CompiledSearch.compile(
              ParsedSearch.parse(body.getBytes(UTF_8)).request(),
              GoldenIndex.DEFINITION.id(),
              SCHEMA,
              0);
      byte[] bytes =
          new BinaryWriter()
              .writeList(search.getStatisticsKeys(), StatisticsKey.CODEC::write)
              .writeNullable(CompactSearch.encodeSearch(search), BinaryWriter::writeByteArray)
              .toByteArray();
      outputs.put(body, HexFormat.of().formatHex(bytes));
    }
    return outputs;
  }
}
