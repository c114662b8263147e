package com.kavra.search.cluster.snapshot.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * S3 may send status 200 before it has a result. The body is then white space for minutes, and may
 * end without the result, which the SDK would read as an empty listing or a completed upload.
 */
final class S3ResponseInterceptor implements ExecutionInterceptor {
  /** Runs whenever bytes of the response's body arrive. */
  static final ExecutionAttribute<Runnable> PROGRESS_LISTENER =
      new ExecutionAttribute<>("KavraProgressListener");

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    Runnable listener = attributes.getAttribute(PROGRESS_LISTENER);
    return listener == null
        ? context.responseBody()
        : context.responseBody().map(body -> new ProgressInputStream(body, listener));
  }

  @Override
  public void afterUnmarshalling(
      Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
    if (!hasResult(context.response())) {
      throw RetryableException.create("the service answered with status 200, but without a result");
    }
  }

  private static boolean hasResult(SdkResponse response) {
    return switch (response) {
      case ListObjectsV2Response page ->
          page.isTruncated() != null
              && (!page.isTruncated() || page.nextContinuationToken() != null);
      case ListMultipartUploadsResponse page -> page.isTruncated() != null;
      case HeadObjectResponse object -> object.eTag() != null;
      case CreateMultipartUploadResponse upload -> upload.uploadId() != null;
      case UploadPartResponse part -> part.eTag() != null;
      case CompleteMultipartUploadResponse object -> object.eTag() != null;
      default -> true;
    };
  }

  private static final class ProgressInputStream extends FilterInputStream {
    private final Runnable listener;

    ProgressInputStream(InputStream body, Runnable listener) {
      super(body);
      this.listener = listener;
    }

    @Override
    public int read(byte[] buffer, int offset, int maxLength) throws IOException {
      int length = in.read(buffer, offset, maxLength);
      listener.run();
      return length;
    }
  }
}
