package io.headwater.admin;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.Supplier;

/** The answers of the admin port while the node migrates its store. */
record MigrationApi(Supplier<String> progress) {
  AdminResponse handleRequest(String path) {
    if (path.equals("/healthz")) {
      return AdminResponse.createText("migrating\n");
    }
    // A health check needs no password, so it does not reveal the store's size.
    return AdminResponse.createError(
        HttpResponseStatus.SERVICE_UNAVAILABLE,
        AdminApi.isHealthCheck(path) ? "migrating" : "the node is " + progress.get());
  }
}
