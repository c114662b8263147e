package driver;

import static org.opensearch.client.RequestOptions.DEFAULT;
import static org.opensearch.index.query.QueryBuilders.*;

import java.util.*;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.apache.hc.core5.http.HttpHost;
import org.opensearch.action.admin.cluster.health.ClusterHealthRequest;
import org.opensearch.action.admin.cluster.node.tasks.list.ListTasksRequest;
import org.opensearch.action.admin.cluster.repositories.delete.DeleteRepositoryRequest;
import org.opensearch.action.admin.cluster.repositories.get.GetRepositoriesRequest;
import org.opensearch.action.admin.cluster.repositories.put.PutRepositoryRequest;
import org.opensearch.action.admin.cluster.repositories.verify.VerifyRepositoryRequest;
import org.opensearch.action.admin.cluster.snapshots.create.CreateSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.delete.DeleteSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.get.GetSnapshotsRequest;
import org.opensearch.action.admin.cluster.snapshots.restore.RestoreSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.status.SnapshotsStatusRequest;
import org.opensearch.action.admin.indices.alias.Alias;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest.AliasActions;
import org.opensearch.action.admin.indices.alias.get.GetAliasesRequest;
import org.opensearch.action.admin.indices.delete.DeleteIndexRequest;
import org.opensearch.action.admin.indices.flush.FlushRequest;
import org.opensearch.action.admin.indices.forcemerge.ForceMergeRequest;
import org.opensearch.action.admin.indices.open.OpenIndexRequest;
import org.opensearch.action.admin.indices.refresh.RefreshRequest;
import org.opensearch.action.admin.indices.settings.get.GetSettingsRequest;
import org.opensearch.action.admin.indices.settings.put.UpdateSettingsRequest;
import org.opensearch.action.admin.indices.template.delete.DeleteIndexTemplateRequest;
import org.opensearch.action.bulk.BulkRequest;
import org.opensearch.action.delete.DeleteRequest;
import org.opensearch.action.explain.ExplainRequest;
import org.opensearch.action.get.*;
import org.opensearch.action.index.IndexRequest;
import org.opensearch.action.search.*;
import org.opensearch.action.update.UpdateRequest;
import org.opensearch.client.RestClient;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.client.core.CountRequest;
import org.opensearch.client.core.GetSourceRequest;
import org.opensearch.client.indices.*;
import org.opensearch.client.tasks.GetTaskRequest;
import org.opensearch.cluster.metadata.ComponentTemplate;
import org.opensearch.cluster.metadata.ComposableIndexTemplate;
import org.opensearch.cluster.metadata.Template;
import org.opensearch.common.settings.Settings;
import org.opensearch.common.unit.TimeValue;
import org.opensearch.index.VersionType;
import org.opensearch.index.reindex.*;
import org.opensearch.script.Script;
import org.opensearch.search.builder.PointInTimeBuilder;
import org.opensearch.search.builder.SearchSourceBuilder;

/**
 * Sends each supported request of the high-level client with its default options, and parses the
 * response. {@code ClientRequestsTest} has the parts of a search. The argument is the server's URL.
 */
public class HighLevelClientDriver {
  private static final String INDEX = "shirts";
  private static final TimeValue KEEP_ALIVE = TimeValue.timeValueMinutes(1);

  private static RestHighLevelClient client;
  private static int failureCount;

  public static void main(String[] arguments) throws Exception {
    client = new RestHighLevelClient(RestClient.builder(HttpHost.create(arguments[0])));
    checkIndices();
    checkTemplates();
    checkDocuments();
    checkSearches();
    checkSnapshots();
    checkJobs();
    checkCall(
        "delete index",
        () -> client.indices().delete(new DeleteIndexRequest(INDEX), DEFAULT),
        r -> r.isAcknowledged());
    System.exit(failureCount == 0 ? 0 : 1);
  }

  private static void checkIndices() {
    var indices = client.indices();
    checkCall("ping", () -> client.ping(DEFAULT), r -> r);
    checkCall("info", () -> client.info(DEFAULT), r -> !r.getClusterName().isEmpty());
    checkCall(
        "create index",
        () -> indices.create(new CreateIndexRequest(INDEX).alias(new Alias("all")), DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "close",
        () -> indices.close(new CloseIndexRequest(INDEX), DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "open", () -> indices.open(new OpenIndexRequest(INDEX), DEFAULT), r -> r.isAcknowledged());
    checkCall(
        "health",
        () -> client.cluster().health(new ClusterHealthRequest(INDEX), DEFAULT),
        r -> r.getNumberOfNodes() == 1);
    checkCall(
        "put mapping",
        () ->
            indices.putMapping(
                new PutMappingRequest(INDEX)
                    .source(Map.of("properties", Map.of("stock", Map.of("type", "long")))),
                DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "get mapping",
        () -> indices.getMapping(new GetMappingsRequest().indices(INDEX), DEFAULT),
        r -> r.mappings().containsKey(INDEX));
    checkCall(
        "put settings",
        () ->
            indices.putSettings(
                new UpdateSettingsRequest(INDEX).settings(Map.of("index.max_result_window", 5000)),
                DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "get settings",
        () -> indices.getSettings(new GetSettingsRequest().indices(INDEX), DEFAULT),
        r -> "5000".equals(r.getSetting(INDEX, "index.max_result_window")));
    checkCall("index exists", () -> indices.exists(new GetIndexRequest(INDEX), DEFAULT), r -> r);
    checkCall(
        "get index",
        () -> indices.get(new GetIndexRequest(INDEX), DEFAULT),
        r -> r.getAliases().get(INDEX).size() == 1);
    checkCall(
        "add alias",
        () ->
            indices.updateAliases(
                new IndicesAliasesRequest()
                    .addAliasAction(AliasActions.add().index(INDEX).alias("live")),
                DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "alias exists", () -> indices.existsAlias(new GetAliasesRequest("live"), DEFAULT), r -> r);
    checkCall(
        "get alias",
        () -> indices.getAlias(new GetAliasesRequest("live"), DEFAULT),
        r -> r.getAliases().containsKey(INDEX));
    checkCall(
        "remove alias",
        () ->
            indices.updateAliases(
                new IndicesAliasesRequest()
                    .addAliasAction(AliasActions.remove().index(INDEX).alias("live")),
                DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "delete alias",
        () -> indices.deleteAlias(new DeleteAliasRequest(INDEX, "all"), DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "refresh",
        () -> indices.refresh(new RefreshRequest(INDEX), DEFAULT),
        r -> r.getFailedShards() == 0);
    checkCall(
        "flush",
        () -> indices.flush(new FlushRequest(INDEX), DEFAULT),
        r -> r.getFailedShards() == 0);
    checkCall(
        "force merge",
        () -> indices.forcemerge(new ForceMergeRequest(INDEX), DEFAULT),
        r -> r.getFailedShards() == 0);
    checkCall(
        "analyze",
        () -> indices.analyze(AnalyzeRequest.withGlobalAnalyzer("standard", "Red shirt"), DEFAULT),
        r -> r.getTokens().size() == 2);
    checkCall(
        "analyze with a tokenizer",
        () ->
            indices.analyze(
                AnalyzeRequest.buildCustomAnalyzer("standard")
                    .addTokenFilter("lowercase")
                    .build("Red shirt"),
                DEFAULT),
        r -> r.getTokens().size() == 2);
  }

  private static void checkTemplates() {
    var indices = client.indices();
    var cluster = client.cluster();
    var template =
        new Template(Settings.builder().put("index.max_result_window", 5000).build(), null, null);
    checkCall(
        "put component",
        () ->
            cluster.putComponentTemplate(
                new PutComponentTemplateRequest()
                    .name("part")
                    .componentTemplate(new ComponentTemplate(template, null, null)),
                DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "get component",
        () -> cluster.getComponentTemplate(new GetComponentTemplatesRequest("part"), DEFAULT),
        r -> r.getComponentTemplates().containsKey("part"));
    checkCall(
        "component exists",
        () -> cluster.existsComponentTemplate(new ComponentTemplatesExistRequest("part"), DEFAULT),
        r -> r);
    checkCall(
        "put template",
        () ->
            indices.putIndexTemplate(
                new PutComposableIndexTemplateRequest()
                    .name("offers")
                    .indexTemplate(
                        new ComposableIndexTemplate(
                            List.of("offers-*"), template, List.of("part"), null, null, null)),
                DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "get template",
        () -> indices.getIndexTemplate(new GetComposableIndexTemplateRequest("offers"), DEFAULT),
        r -> r.getIndexTemplates().containsKey("offers"));
    checkCall(
        "template exists",
        () ->
            indices.existsIndexTemplate(new ComposableIndexTemplateExistRequest("offers"), DEFAULT),
        r -> r);
    checkCall(
        "delete template",
        () ->
            indices.deleteIndexTemplate(
                new DeleteComposableIndexTemplateRequest("offers"), DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "delete component",
        () -> cluster.deleteComponentTemplate(new DeleteComponentTemplateRequest("part"), DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "put legacy template",
        () ->
            indices.putTemplate(
                new PutIndexTemplateRequest("legacy").patterns(List.of("legacy-*")), DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "get legacy template",
        () -> indices.getIndexTemplate(new GetIndexTemplatesRequest("legacy"), DEFAULT),
        r -> r.getIndexTemplates().size() == 1);
    checkCall(
        "legacy template exists",
        () -> indices.existsTemplate(new IndexTemplatesExistRequest("legacy"), DEFAULT),
        r -> r);
    checkCall(
        "delete legacy template",
        () -> indices.deleteTemplate(new DeleteIndexTemplateRequest("legacy"), DEFAULT),
        r -> r.isAcknowledged());
  }

  private static void checkDocuments() {
    Map<String, Object> source = Map.of("stock", 5);
    var script = new Script("ctx._source.stock -= 1");
    checkCall(
        "index",
        () -> client.index(new IndexRequest(INDEX).id("1").source(source), DEFAULT),
        r -> r.getVersion() == 1);
    checkCall(
        "index without an id",
        () -> client.index(new IndexRequest(INDEX).source(source), DEFAULT),
        r -> r.getVersion() == 1);
    checkCall(
        "create",
        () -> client.index(new IndexRequest(INDEX).id("2").create(true).source(source), DEFAULT),
        r -> r.getVersion() == 1);
    checkCall(
        "external version",
        () ->
            client.index(
                new IndexRequest(INDEX)
                    .id("2")
                    .version(7)
                    .versionType(VersionType.EXTERNAL)
                    .source(source),
                DEFAULT),
        r -> r.getVersion() == 7);
    checkCall(
        "update",
        () ->
            client.update(
                new UpdateRequest(INDEX, "1").doc(Map.of("stock", 9)).fetchSource(true), DEFAULT),
        r -> r.getGetResult().isExists());
    checkCall(
        "script",
        () -> client.update(new UpdateRequest(INDEX, "1").script(script).upsert(source), DEFAULT),
        r -> r.getVersion() == 3);
    checkCall(
        "conditional delete",
        () -> {
          var current = client.get(new GetRequest(INDEX, "2"), DEFAULT);
          return client.delete(
              new DeleteRequest(INDEX, "2")
                  .setIfSeqNo(current.getSeqNo())
                  .setIfPrimaryTerm(current.getPrimaryTerm()),
              DEFAULT);
        },
        r -> r.getVersion() == 8);
    checkCall(
        "bulk",
        () ->
            client.bulk(
                new BulkRequest()
                    .add(new IndexRequest(INDEX).id("3").create(true).source(source))
                    .add(new IndexRequest(INDEX).id("4").source(source))
                    .add(new UpdateRequest(INDEX, "3").script(script).fetchSource(true))
                    .add(new UpdateRequest(INDEX, "4").doc(source).docAsUpsert(true))
                    .add(new DeleteRequest(INDEX, "4")),
                DEFAULT),
        r -> !r.hasFailures());
    checkCall("exists", () -> client.exists(new GetRequest(INDEX, "1"), DEFAULT), r -> r);
    checkCall(
        "source exists",
        () -> client.existsSource(new GetSourceRequest(INDEX, "1"), DEFAULT),
        r -> r);
    checkCall(
        "get source",
        () -> client.getSource(new GetSourceRequest(INDEX, "1"), DEFAULT),
        r -> r.getSource().equals(Map.of("stock", 8)));
    checkCall(
        "multi get",
        () -> client.mget(new MultiGetRequest().add(INDEX, "1"), DEFAULT),
        r -> r.getResponses()[0].getResponse().isExists());
  }

  private static void checkSearches() {
    checkCall(
        "search",
        () -> client.search(new SearchRequest(INDEX), DEFAULT),
        r -> r.getHits().getHits().length == 3);
    checkCall(
        "multi search",
        () -> client.msearch(new MultiSearchRequest().add(new SearchRequest(INDEX)), DEFAULT),
        r -> r.getResponses()[0].getResponse().getHits().getHits().length == 3);
    checkCall(
        "count", () -> client.count(new CountRequest(INDEX), DEFAULT), r -> r.getCount() == 3);
    checkCall(
        "count of a query",
        () -> client.count(new CountRequest(INDEX).query(termQuery("stock", 8)), DEFAULT),
        r -> r.getCount() == 1);
    checkCall(
        "explain",
        () -> client.explain(new ExplainRequest(INDEX, "1").query(matchAllQuery()), DEFAULT),
        r -> r.isMatch());
    checkCall(
        "scroll",
        () -> {
          var page =
              client.search(
                  new SearchRequest(INDEX)
                      .source(new SearchSourceBuilder().size(2))
                      .scroll(KEEP_ALIVE),
                  DEFAULT);
          page =
              client.scroll(
                  new SearchScrollRequest(page.getScrollId()).scroll(KEEP_ALIVE), DEFAULT);
          var clearRequest = new ClearScrollRequest();
          clearRequest.addScrollId(page.getScrollId());
          return client.clearScroll(clearRequest, DEFAULT).isSucceeded()
              && page.getHits().getHits().length == 1;
        },
        r -> r);
    checkCall(
        "point in time",
        () -> {
          String id =
              client.createPit(new CreatePitRequest(KEEP_ALIVE, false, INDEX), DEFAULT).getId();
          var source =
              new SearchSourceBuilder()
                  .pointInTimeBuilder(new PointInTimeBuilder(id))
                  .sort("stock")
                  .sort("_shard_doc")
                  .size(2);
          var page = client.search(new SearchRequest().source(source), DEFAULT);
          page =
              client.search(
                  new SearchRequest()
                      .source(source.searchAfter(page.getHits().getAt(1).getSortValues())),
                  DEFAULT);
          return page.getHits().getHits().length == 1
              && client.getAllPits(DEFAULT).getPitInfos().size() == 1
              && client
                  .deletePit(new DeletePitRequest(id), DEFAULT)
                  .getDeletePitResults()
                  .get(0)
                  .isSuccessful();
        },
        r -> r);
    checkCall(
        "delete all points in time",
        () -> client.deleteAllPits(DEFAULT),
        r -> r.getDeletePitResults().isEmpty());
  }

  private static void checkSnapshots() {
    var snapshots = client.snapshot();
    checkCall(
        "put repository",
        () ->
            snapshots.createRepository(
                new PutRepositoryRequest("backups")
                    .type("fs")
                    .settings(Map.of("location", "backups")),
                DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "get repository",
        () -> snapshots.getRepository(new GetRepositoriesRequest(), DEFAULT),
        r -> r.repositories().size() == 1);
    checkCall(
        "verify repository",
        () -> snapshots.verifyRepository(new VerifyRepositoryRequest("backups"), DEFAULT),
        r -> r.getNodes().size() == 1);
    checkCall(
        "create snapshot",
        () ->
            snapshots.create(
                new CreateSnapshotRequest("backups", "one").waitForCompletion(true), DEFAULT),
        r -> r.getSnapshotInfo().indices().contains(INDEX));
    checkCall(
        "get snapshots",
        () -> snapshots.get(new GetSnapshotsRequest("backups"), DEFAULT),
        r -> r.getSnapshots().size() == 1);
    checkCall(
        "snapshot status",
        () ->
            snapshots.status(new SnapshotsStatusRequest("backups", new String[] {"one"}), DEFAULT),
        r -> r.getSnapshots().size() == 1);
    checkCall(
        "restore",
        () ->
            snapshots.restore(
                new RestoreSnapshotRequest("backups", "one")
                    .renamePattern(INDEX)
                    .renameReplacement("restored")
                    .waitForCompletion(true),
                DEFAULT),
        r -> r.getRestoreInfo().indices().contains("restored"));
    checkCall(
        "delete snapshot",
        () -> snapshots.delete(new DeleteSnapshotRequest("backups", "one"), DEFAULT),
        r -> r.isAcknowledged());
    checkCall(
        "delete repository",
        () -> snapshots.deleteRepository(new DeleteRepositoryRequest("backups"), DEFAULT),
        r -> r.isAcknowledged());
  }

  private static void checkJobs() {
    checkCall(
        "reindex",
        () ->
            client.reindex(
                new ReindexRequest().setSourceIndices(INDEX).setDestIndex("copy"), DEFAULT),
        r -> r.getCreated() == 3);
    checkCall(
        "update by query",
        () -> client.updateByQuery(new UpdateByQueryRequest(INDEX), DEFAULT),
        r -> r.getUpdated() == 3);
    checkCall(
        "script by query",
        () ->
            client.updateByQuery(
                new UpdateByQueryRequest(INDEX).setScript(new Script("ctx._source.stock += 1")),
                DEFAULT),
        r -> r.getUpdated() == 3);
    checkCall(
        "delete by query",
        () ->
            client.deleteByQuery(
                new DeleteByQueryRequest(INDEX).setQuery(idsQuery().addIds("1")), DEFAULT),
        r -> r.getDeleted() == 1);
    checkCall(
        "get task",
        () -> {
          String[] id =
              client
                  .submitDeleteByQueryTask(
                      new DeleteByQueryRequest(INDEX).setQuery(matchAllQuery()), DEFAULT)
                  .getTask()
                  .split(":");
          return client
              .tasks()
              .get(
                  new GetTaskRequest(id[0], Long.parseLong(id[1])).setWaitForCompletion(true),
                  DEFAULT);
        },
        r -> r.orElseThrow().isCompleted());
    checkCall(
        "running task",
        () -> {
          var request =
              new UpdateByQueryRequest("copy").setBatchSize(1).setRequestsPerSecond(0.01f);
          String id = client.submitUpdateByQueryTask(request, DEFAULT).getTask();
          var rethrottleRequest =
              new org.opensearch.client.RethrottleRequest(
                  new org.opensearch.core.tasks.TaskId(id), 0.02f);
          var cancelRequest =
              new org.opensearch.client.tasks.CancelTasksRequest.Builder()
                  .withTaskId(new org.opensearch.client.tasks.TaskId(id))
                  .build();
          return client.tasks().list(new ListTasksRequest(), DEFAULT).getTasks().size() == 1
              && client.updateByQueryRethrottle(rethrottleRequest, DEFAULT).getTasks().size() == 1
              && client.tasks().cancel(cancelRequest, DEFAULT).getTasks().size() == 1;
        },
        r -> r);
  }

  private static <T> void checkCall(String name, Callable<T> call, Predicate<T> isExpected) {
    try {
      T response = call.call();
      if (!isExpected.test(response)) {
        throw new IllegalStateException("unexpected response: " + response);
      }
    } catch (Exception e) {
      failureCount++;
      System.out.println("FAIL " + name + ": " + e + ", cause: " + e.getCause());
    }
  }
}
