package com.kavra.search.acceptance.golden;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.MappingParser;

/**
 * An index of feature version 3 with every field type of that version. Goldens depend on it, so it
 * never changes.
 */
public final class GoldenIndex {
  public static final String MAPPING =
      """
      {"dynamic_templates": [{"labels": {"match": "label_*", "mapping": {"type": "keyword"}}}],
       "properties": {
        "title": {"type": "text", "analyzer": "english", "fields": {"raw": {"type": "keyword", "ignore_above": 64}}},
        "description": {"type": "text"}, "brand": {"type": "keyword", "copy_to": "description"},
        "price": {"type": "scaled_float", "scaling_factor": 100}, "stock": {"type": "long"},
        "size": {"type": "integer", "null_value": 1}, "year": {"type": "short"}, "grade": {"type": "byte"},
        "weight": {"type": "double"}, "rating": {"type": "float"}, "active": {"type": "boolean"},
        "created": {"type": "date", "format": "yyyy-MM-dd"},
        "offers": {"type": "nested", "properties": {"seller": {"type": "keyword"}}}}}""";

  static final IndexMetadata DEFINITION =
      createDefinition(
          """
      {"number_of_shards": 2, "analysis": {"analyzer": {"plain": {"tokenizer": "whitespace"}}}}""",
          MAPPING);

  private GoldenIndex() {}

  static IndexMetadata createDefinition(String settings, String mapping) {
    return IndexMetadata.create(
            new IndexId(1),
            "listings",
            0,
            IndexSettings.parse(Json.MAPPER.readTree(settings)),
            MappingParser.parse(Json.MAPPER.readTree(mapping)))
        .withFeatureVersion(FeatureVersion.V3);
  }
}
