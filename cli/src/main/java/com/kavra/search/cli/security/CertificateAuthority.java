package com.kavra.search.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A private authority that issues P-256 certificates to the nodes of one cluster. */
final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(10 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final X500Name AUTHORITY_NAME = new X500Name("CN=Kavra Search CA");
  private static final X500Name NODE_NAME = new X500Name("CN=Kavra Search node");
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A certificate and its PKCS #8 private key. */
  record Credential(String certificatePem, String privateKeyPem) {}

  private final X509CertificateHolder certificate;
  private final PrivateKey privateKey;

  /** {@code credential} may hold the certificates of other authorities too, in any order. */
  CertificateAuthority(Credential credential) throws IOException, GeneralSecurityException {
    privateKey =
        new JcaPEMKeyConverter()
            .getPrivateKey((PrivateKeyInfo) parsePem(credential.privateKeyPem()));
    certificate = findCertificate(credential.certificatePem(), privateKey);
  }

  /** Returns the certificate in {@code pem} that verifies a signature of {@code privateKey}. */
  private static X509CertificateHolder findCertificate(String pem, PrivateKey privateKey)
      throws IOException, GeneralSecurityException {
    Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
    signature.initSign(privateKey);
    byte[] emptyMessageSignature = signature.sign();
    for (Certificate candidate :
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))) {
      if (candidate.getPublicKey() instanceof ECPublicKey publicKey) {
        signature.initVerify(publicKey);
        if (signature.verify(emptyMessageSignature)) {
          return new X509CertificateHolder(candidate.getEncoded());
        }
      }
    }
    throw new IllegalArgumentException("ca.key is not the key of any certificate in ca.crt");
  }

  /** Returns the self-signed credential of a new authority. */
  static Credential generateCredential() throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    X509v3CertificateBuilder builder =
        createBuilder(AUTHORITY_NAME, keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return sign(builder, keys, keys.getPrivate());
  }

  /** Returns a credential with which {@code host} can act as a TLS server and client. */
  Credential issueCredential(String host) throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    int nameType = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(NODE_NAME, keys.getPublic())
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(nameType, host)));
    return sign(builder, keys, privateKey);
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(X500Name subject, PublicKey publicKey)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY_NAME,
            new BigInteger(128, RANDOM),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(VALIDITY)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static Credential sign(X509v3CertificateBuilder builder, KeyPair keys, PrivateKey signer)
      throws IOException, GeneralSecurityException {
    try {
      return new Credential(
          formatPem(builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(signer))),
          formatPem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static String formatPem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }

  private static Object parsePem(String text) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      return parser.readObject();
    }
  }
}
