package io.batondb.core.node;

import io.batondb.core.common.ProblemSource;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Transport;
import java.util.List;

/** Open connections outlive a certificate, so no other server can observe its expiry. */
record CertificateCheck(ServerInfo self, Transport transport) implements ProblemSource {
  @Override
  public void collectProblems(List<Problem> problems) {
    if (transport.isCertificateExpired()) {
      problems.add(
          new Problem(
              Problem.Kind.CERTIFICATE_EXPIRED,
              self.cluster(),
              self.name(),
              null,
              "its certificate has expired, so no new connection succeeds; renew the files in its tlsDirectory"));
    }
  }
}
