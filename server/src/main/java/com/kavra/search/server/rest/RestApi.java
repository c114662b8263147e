package com.kavra.search.server.rest;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.pointintime.PointInTimeService;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.cluster.CatEndpoints;
import com.kavra.search.server.rest.cluster.DocumentCounter;
import com.kavra.search.server.rest.cluster.HealthEndpoint;
import com.kavra.search.server.rest.cluster.IndexStatsEndpoint;
import com.kavra.search.server.rest.cluster.InfoEndpoint;
import com.kavra.search.server.rest.cluster.NodesEndpoint;
import com.kavra.search.server.rest.document.GetEndpoints;
import com.kavra.search.server.rest.document.WriteEndpoints;
import com.kavra.search.server.rest.index.AliasEndpoints;
import com.kavra.search.server.rest.index.AnalyzeEndpoint;
import com.kavra.search.server.rest.index.IndexEndpoints;
import com.kavra.search.server.rest.index.TemplateEndpoints;
import com.kavra.search.server.rest.job.JobEndpoints;
import com.kavra.search.server.rest.job.TaskEndpoints;
import com.kavra.search.server.rest.search.SearchEndpoints;
import com.kavra.search.server.rest.search.SearchPipelineEndpoints;

/** The supported subset of the OpenSearch API, which docs/reference/api.md describes. */
public final class RestApi {
  private RestApi() {}

  /** Adds every endpoint to {@code router}. */
  public static void register(
      Router router,
      String nodeName,
      ClusterMapSource mapSource,
      ClusterAdmin admin,
      WriteEndpoints writeEndpoints,
      JobEndpoints jobEndpoints,
      SearchCoordinator searchCoordinator,
      PointInTimeService pointsInTime) {
    new InfoEndpoint(nodeName, mapSource).register(router);
    new NodesEndpoint(mapSource).register(router);
    new HealthEndpoint(mapSource, admin).register(router);
    DocumentCounter counter = new DocumentCounter(searchCoordinator);
    new CatEndpoints(mapSource, admin, counter).register(router);
    new IndexStatsEndpoint(mapSource, admin, counter).register(router);
    new IndexEndpoints(mapSource, admin).register(router);
    new AliasEndpoints(mapSource, admin).register(router);
    new TemplateEndpoints(mapSource, admin).register(router);
    new SearchPipelineEndpoints(mapSource, admin).register(router);
    new AnalyzeEndpoint(mapSource).register(router);
    writeEndpoints.register(router);
    new GetEndpoints(searchCoordinator).register(router);
    jobEndpoints.register(router);
    new TaskEndpoints(mapSource, admin).register(router);
    new SearchEndpoints(mapSource, searchCoordinator, pointsInTime).register(router);
  }
}
