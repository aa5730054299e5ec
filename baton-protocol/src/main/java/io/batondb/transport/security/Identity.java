package io.batondb.transport.security;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Permission;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a certificate says about its holder. It is meaningful only once the certificate has been
 * verified.
 */
public record Identity(String name, List<Grant> grants, List<String> hosts) {
  private static final int DNS_NAME = 2;
  private static final int URI_NAME = 6;
  private static final int IP_ADDRESS = 7;

  public Identity {
    grants = List.copyOf(grants);
    hosts = List.copyOf(hosts);
  }

  public static Identity fromCertificate(X509Certificate certificate) {
    return new Identity(
        certificate.getSubjectX500Principal().getName().replaceFirst("^CN=", ""),
        getAlternativeNames(certificate, Set.of(URI_NAME))
            .flatMap(uri -> Grant.findInUri(uri).stream())
            .toList(),
        getAlternativeNames(certificate, Set.of(DNS_NAME, IP_ADDRESS)).toList());
  }

  private static Stream<String> getAlternativeNames(
      X509Certificate certificate, Set<Integer> types) {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names == null
          ? Stream.empty()
          : names.stream()
              .filter(name -> types.contains((Integer) name.get(0)))
              .map(name -> (String) name.get(1));
    } catch (CertificateParsingException e) {
      return Stream.empty();
    }
  }

  /** Returns the pairs in which the holder has been granted one of {@code permissions}. */
  public Set<String> getPairs(Permission... permissions) {
    return grants.stream()
        .filter(grant -> List.of(permissions).contains(grant.permission()))
        .map(Grant::pair)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the holder as a caller of {@code pair}. */
  public Caller toCaller(String pair) {
    return new Caller(
        name,
        grants.stream()
            .filter(grant -> grant.pair().equals(pair))
            .map(Grant::permission)
            .collect(Collectors.toSet()));
  }
}
