package com.kavra.search.engine.search;

import com.google.common.primitives.Bytes;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.FeatureLog;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.CurrentTask;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** One entry of {@code log_specs}, with the plan of each of its features. */
record FeatureLogPlan(FeatureLog log, List<String> featureNames, List<QueryPlan> plans) {
  private static final int BYTES_PER_ENTRY = 48;

  static List<FeatureLogPlan> compileAll(SearchRequest request, QueryCompiler compiler) {
    List<FeatureLogPlan> logs = new ArrayList<>(0);
    for (FeatureLog log : request.fields().featureLogs()) {
      SearchQuery.Features features = log.getQuery(request);
      logs.add(
          new FeatureLogPlan(
              log,
              List.copyOf(features.queriesByName().keySet()),
              RescorePlan.compileFeatures(features, compiler.createRepeatCompiler())));
    }
    return logs;
  }

  static List<QueryPlan> listPlans(List<FeatureLogPlan> logs) {
    return logs.stream().flatMap(log -> log.plans.stream()).toList();
  }

  /**
   * Returns {@code document} with the field {@code _ltrlog}. {@code scores} has a row for each of
   * {@link #listPlans}.
   */
  static FetchedDocument addLogs(
      List<FeatureLogPlan> logs, FetchedDocument document, float[][] scores, int hitIndex) {
    CurrentTask.pollPreemption();
    ByteArrayOutputStream output = new ByteArrayOutputStream(BYTES_PER_ENTRY * scores.length);
    try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
      json.writeStartObject().writeArrayPropertyStart(FeatureLog.FIELD_NAME).writeStartObject();
      int row = 0;
      for (FeatureLogPlan plan : logs) {
        json.writeArrayPropertyStart(plan.log.name());
        for (String name : plan.featureNames) {
          float value = scores[row++][hitIndex];
          json.writeStartObject().writeStringProperty("name", name);
          if (!Float.isNaN(value) || plan.log.showsMissingAsZero()) {
            json.writeNumberProperty("value", Float.isNaN(value) ? 0 : value);
          }
          json.writeEndObject();
        }
        json.writeEndArray();
      }
      json.writeEndObject().writeEndArray().writeEndObject();
    }
    CurrentTask.reserveMemory(output.size());
    byte[] logged = output.toByteArray();
    byte[] others = document.fields();
    if (others == null) {
      return document.withFields(logged);
    }
    logged[0] = ',';
    return document.withFields(Bytes.concat(Arrays.copyOf(others, others.length - 1), logged));
  }
}
