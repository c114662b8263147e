package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static com.kavra.search.acceptance.limits.Bodies.joinLinePairs;

import com.kavra.search.acceptance.limits.NodeMeter.Endpoint;
import com.kavra.search.server.http.RequestTarget;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Requests for the routes of a node. Those of a GET without a body are derived from its paths, with
 * the longest expression for each variable. The others are listed here, and create the definitions
 * that the first ones read.
 */
final class EndpointRequests {
  private static final Pattern VARIABLE = Pattern.compile("\\{(\\w+)}");
  private static final String PATTERNS = joinCopies(700, ",", "*#*") + ",*";
  private static final String FILTER_PATH = "filter_path=" + joinCopies(500, ",", "-**.*x#*");
  private static final Map<String, String> PLAIN_VARIABLES =
      Map.of(
          "metric",
          "docs",
          "index",
          "data",
          "id",
          "tag",
          "name",
          "a1",
          "repository",
          "backups",
          "snapshot",
          "s0",
          "task_id",
          "$task");

  /** They get their requests, which a single node must refuse. */
  private static final Set<String> MULTI_NODE_SUBJECTS =
      Set.of(
          "endpoint POST /_kavra/{index}/move",
          "endpoint DELETE /_kavra/moves/{id}",
          "endpoint POST /_kavra/nodes/{names}/drain",
          "endpoint POST /_kavra/recovery");

  private static final String FIELDS =
      "'properties': {"
          + joinCopies(900, ",", "'" + "f".repeat(100) + "#': {'type': 'keyword'}")
          + "}";
  private static final String TERMS =
      "{'terms': {'tag': [" + joinCopies(65_000, ",", "'t#'") + "]}}";
  private static final String ALIAS =
      "{'filter': {'terms': {'tag': [" + joinCopies(7000, ",", "'t#'") + "]}}}";
  private static final String SCRIPT =
      "'script': {'source': 'ctx._source.copy = [params.s, params.s]', 'params': {'s': '"
          + "s".repeat(100_000)
          + "'}}";

  private final Router router = new Router();
  private final List<Endpoint> endpoints;
  private final boolean isLongRun;
  private final int indexCount;
  private final List<LimitRequest> requests = new ArrayList<>();

  EndpointRequests(List<Endpoint> endpoints, boolean isLongRun) {
    this.isLongRun = isLongRun;
    indexCount = isLongRun ? 8 : 3;
    this.endpoints = endpoints.stream().sorted(Comparator.comparing(Endpoint::toString)).toList();
    for (Endpoint endpoint : endpoints) {
      router.register(
          Route.of(
              Role.ADMIN,
              String.join(" ", endpoint.methods()),
              endpoint.paths().toArray(String[]::new)),
          _ -> null);
    }
  }

  Set<String> listSubjects() {
    Set<String> subjects = new TreeSet<>();
    endpoints.forEach(
        endpoint -> subjects.add(formatSubject(endpoint.methods(), endpoint.paths())));
    subjects.removeAll(MULTI_NODE_SUBJECTS);
    return subjects;
  }

  /** {@code $task}, {@code $pit} and {@code $scroll} stand for ids, and {@code data} must exist. */
  List<LimitRequest> generateRequests(Path repository) {
    addDefinitions(repository);
    for (Endpoint endpoint : endpoints) {
      if (Set.of("GET", "HEAD").contains(endpoint.methods().getFirst())
          && !endpoint.acceptsBody()) {
        (isLongRun ? endpoint.paths() : List.of(endpoint.paths().getLast()))
            .forEach(path -> addDerivedReads(endpoint.methods().getFirst(), path));
      }
    }
    addReads();
    addPlainRequests();
    addWrites();
    addAdministration();
    return requests;
  }

  private void addDefinitions(Path repository) {
    String definition =
        "'mappings': {" + FIELDS + "}, 'aliases': {" + joinCopies(900, ",", "'a#': {}") + "}";
    addChange("PUT /_component_template/a1 {'template': {" + definition + "}}");
    for (int number = 0; number < indexCount; number++) {
      addChange(
          "PUT /_index_template/a%d {'index_patterns': [%s], 'composed_of': [%s]}"
              .formatted(
                  number,
                  joinCopies(100, ",", "'wide-" + number + "-#*'"),
                  joinCopies(100, ",", "'a1'")));
      addChange("PUT /wide-" + number + "-0");
    }
    addChange("PUT /_component_template/a1 {'template': {" + definition + "}}");
    addChange(
        "PUT /_template/a1 {'index_patterns': [%s], %s}"
            .formatted(joinCopies(100, ",", "'*legacy#*'"), definition));
    for (int number = 0; number < indexCount; number++) {
      addChange(
          "PUT /_search/pipeline/a%d {'description': '%s'}".formatted(number, "d".repeat(8000)));
    }
    addChange("PUT /_ltr");
    addChange("POST /_ltr/_featureset/a1 {'featureset': {'features': []}}");
    addChange(
        "POST /_ltr/_featureset/a1/_addfeatures {'features': [%s]}"
            .formatted(
                joinCopies(
                    500,
                    ",",
                    "{'name': 'f#', 'template': {'terms': {'number': ["
                        + "1,".repeat(500)
                        + "1]}}}")));
    addChange(
        "POST /_ltr/_featureset/a1/_createmodel {'model': {'name': 'a1', 'model': {'type': 'model/linear', 'definition': {'f1': 1}}}}");
    addChange(
        "PUT /_ltr/_model/a2 {'model': {'feature_set': {'features': [{'name': 'f', 'template': {'match_all': {}}}]}, 'model': {'type': 'model/xgboost+json+raw', 'definition': {'learner': {'objective': {'name': 'rank:ndcg'}, 'learner_model_param': {'base_score': '0'}, 'gradient_booster': {'model': {'trees': [%s]}}}}}}}"
            .formatted(
                joinCopies(
                    10_000,
                    ",",
                    Stream.of(
                            "left_children",
                            "right_children",
                            "split_indices",
                            "split_conditions",
                            "default_left")
                        .map(name -> "'" + name + "': [" + "-1,".repeat(49) + "-1]")
                        .collect(Collectors.joining(",", "{", "}")))));
    addChange("PUT /wide-*/_alias/filtered " + ALIAS);
    addChange(
        "POST /_aliases {'actions': [%s]}"
            .formatted(joinCopies(1000, ",", "{'add': {'index': 'wide-*', 'alias': 'a1'}}")));
    addChange("PUT /wide-*/_mapping {'_meta': {'m': '%s'}}".formatted("m".repeat(300_000)));
    addChange(
        "PUT /wide-*/_settings {'analysis.filter.s': {'type': 'stop', 'stopwords': [%s]}}"
            .formatted(joinCopies(3000, ",", "'w#'")));
    addChange(
        "PUT /_snapshot/backups {'type': 'fs', 'settings': {'location': '" + repository + "'}}");
    addChange("PUT /_snapshot/backups/s0?wait_for_completion=true {'indices': '" + PATTERNS + "'}");
    addChange("PUT /_snapshot/backups/s1?wait_for_completion=true");
  }

  private void addDerivedReads(String method, String template) {
    String plainPath =
        VARIABLE
            .matcher(template)
            .replaceAll(variable -> PLAIN_VARIABLES.get(variable.group(1)).replace("$", "\\$"));
    String longPath = VARIABLE.matcher(template).replaceAll(PATTERNS);
    Stream.of(plainPath + "?pretty", longPath + "?" + FILTER_PATH)
        .forEach(path -> addRequest(method + " " + path, /* isRepeatable= */ true));
  }

  private void addReads() {
    String sourceFilter = "_source_excludes=" + joinCopies(1000, ",", "*x#*");
    Stream.of(
            "GET /data/_doc/parts?pretty&" + sourceFilter,
            "POST /data/_mget?%s {'ids': [%s]}"
                .formatted(sourceFilter, joinCopies(10_000, ",", "'parts'")),
            "POST /_mget?%s {'docs': [%s]}"
                .formatted(FILTER_PATH, joinCopies(10_000, ",", "{'_index': 'data', '_id': '#'}")),
            "POST /" + PATTERNS + "/_search {'size': 10000, 'query': " + TERMS + "}",
            "POST /filtered/_search {'query': {'multi_match': {'query': 'a', 'lenient': true}}}",
            "POST /data/_search {'size': 10000, 'docvalue_fields': [%s]}"
                .formatted(joinCopies(100, ",", "'tag'")),
            "POST /data/_search {'size': 10000, 'fields': [%s]}"
                .formatted(joinCopies(100, ",", "'*'")),
            "POST /data/_search {'size': 10000, 'script_fields': {%s}}"
                .formatted(joinCopies(32, ",", "'s#': {'script': '[params._source, doc.tag]'}")),
            "POST /_msearch "
                + joinLinePairs(512, "{'index': '" + PATTERNS + "'}", "{'size': 10000}"),
            "POST /" + PATTERNS + "/_count {'query': " + TERMS + "}",
            "POST /data/_explain/tag {'query': " + TERMS + "}",
            "POST /_search/scroll {'scroll_id': '$scroll'}",
            "POST /" + PATTERNS + "/_search/point_in_time?keep_alive=1s",
            "POST /data/_analyze {'field': 'text', 'text': [%s]}"
                .formatted(joinCopies(7000, ",", "'w#'")),
            "POST /" + PATTERNS + "/_forcemerge",
            "DELETE /_search/scroll {'scroll_id': [%s]}"
                .formatted(joinCopies(32, ",", "'$scroll'")),
            "DELETE /_search/point_in_time {'pit_id': [%s]}"
                .formatted(joinCopies(1000, ",", "'$pit'")))
        .forEach(request -> addRequest(request, /* isRepeatable= */ true));
  }

  /** For the routes whose other requests are refused or disconnected. */
  private void addPlainRequests() {
    Stream.of(
            "POST /data/_search {}",
            "POST /data/_msearch {}\n{}\n",
            "POST /data/_count {}",
            "POST /data/_mget {'ids': ['1']}",
            "POST /data/_explain/1 {'query': {'match_all': {}}}",
            "POST /data/_search/point_in_time?keep_alive=1s",
            "PUT /data/_doc/plain {}",
            "POST /data/_doc {}",
            "POST /_reindex {'source': {'index': 'data', 'query': {'ids': {'values': ['1']}}}, 'dest': {'index': 'plain-copy'}}",
            "POST /data/_update/plain {'doc': {}}",
            "DELETE /data/_doc/plain",
            "PUT /data/_create/plain {}",
            "POST /data/_bulk {'delete': {'_id': 'plain'}}\n")
        .forEach(text -> addRequest(text, LimitRequest.PLAIN_CONTEXT, /* isRepeatable= */ false));
  }

  private void addWrites() {
    String numbers = "{'number': [" + joinCopies(290_000, ",", "#") + "]}";
    String job = "conflicts=proceed&scroll_size=10000&max_docs=";
    Stream.of(
            "PUT /data/_doc/large " + numbers,
            "PUT /data/_create/created {'text': '" + "the ".repeat(3_000_000) + "'}",
            "POST /data/_doc {'tag': [" + joinCopies(200_000, ",", "'t#'") + "]}",
            "POST /data/_update/large {" + SCRIPT + "}",
            "POST /data/_update/large {'script': 'def l = ctx._source.number; for (a in l) { for (b in l) { l[0] = a + b } }'}",
            "POST /data/_update/large {'script': 'def l = [1]; for (int i = 0; i < l.size(); i++) { l.add([i]) }'}",
            "POST /data/_update/created {'doc': " + numbers + "}",
            "DELETE /data/_doc/large",
            "DELETE /data/_doc/created",
            "POST /data/_bulk?pretty "
                + joinLinePairs(200_000, "{'update':{'_id':'x#'}}", "{'doc':{}}"),
            "POST /data/_bulk?_source=true "
                + joinLinePairs(1000, "{'update':{'_id':'tag'}}", "{'doc':{}}"),
            "POST /_bulk "
                + joinCopies(
                    isLongRun ? 20_000 : 2000, "", "{'delete':{'_index':'wide-0-1#','_id':'1'}}\n"),
            "POST /data/_update_by_query?" + job + "100 {'query': " + TERMS + ", " + SCRIPT + "}",
            "POST /_reindex {'max_docs': 100, 'source': {'index': 'data', 'size': 10000}, 'dest': {'index': 'copy'}, "
                + SCRIPT
                + "}",
            "POST /data/_delete_by_query?" + job + "10000 {'query': " + TERMS + "}")
        .forEach(this::addChange);
  }

  private void addAdministration() {
    Stream.of(
            "POST /_reindex/$task/_rethrottle?requests_per_second=1",
            "POST /_tasks/_cancel?actions=" + PATTERNS,
            "POST /_snapshot/backups/_verify",
            "POST /_snapshot/backups/s0/_restore?wait_for_completion=true {'indices': 'wide-1*', 'rename_pattern': '(.+)', 'rename_replacement': 'r$1', 'include_aliases': false}",
            "DELETE /_snapshot/backups/" + PATTERNS,
            "DELETE /_snapshot/backups",
            "PUT /empty",
            "POST /empty/_close",
            "POST /" + PATTERNS + "/_open",
            "POST /_kavra/wide-0-0/reindex/empty",
            "POST /_kavra/data/move {'generation': 0, 'slot': 0, 'target_shard': 999}",
            "DELETE /_kavra/moves/1",
            "POST /_kavra/data/rollover",
            "POST /_kavra/nodes/" + joinCopies(1000, ",", "n#") + "/drain",
            "DELETE /_kavra/nodes/" + joinCopies(1000, ",", "node-0") + "/drain",
            "POST /_kavra/indexing/pause",
            "POST /_kavra/indexing/resume",
            "POST /_kavra/comparisons",
            "POST /_kavra/recovery",
            "POST /_kavra/upgrade/finalize",
            "DELETE /_search/point_in_time/_all",
            "PUT /" + PATTERNS + "/_block/write",
            "DELETE /" + PATTERNS + "/_alias/" + PATTERNS,
            "DELETE /" + joinCopies(indexCount, ",", "wide-#-0"),
            "DELETE /_search/pipeline/*",
            "DELETE /_ltr/_model/a1",
            "DELETE /_ltr/_featureset/a1",
            "DELETE /_ltr",
            "DELETE /_index_template/*",
            "DELETE /_component_template/*",
            "DELETE /_template/*")
        .forEach(this::addChange);
  }

  private void addChange(String text) {
    addRequest(text, /* isRepeatable= */ false);
  }

  private void addRequest(String text, boolean isRepeatable) {
    String path = text.split(" ", 3)[1];
    addRequest(
        text, path.replace(PATTERNS, "PATTERNS").replaceAll("(?<=.{60}).+", "..."), isRepeatable);
  }

  private void addRequest(String text, String context, boolean isRepeatable) {
    LimitRequest parsed = LimitRequest.parseChange("", "", text);
    Route route = router.resolve(parsed.method(), RequestTarget.parse(parsed.path())).route();
    requests.add(
        new LimitRequest(
            formatSubject(route.methods(), route.paths()),
            context,
            parsed.method(),
            parsed.path(),
            parsed.body(),
            isRepeatable));
  }

  private static String formatSubject(List<String> methods, List<String> paths) {
    return "endpoint " + methods.getFirst() + " " + paths.getFirst();
  }
}
