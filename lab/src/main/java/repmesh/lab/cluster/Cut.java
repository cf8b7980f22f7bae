package repmesh.lab.cluster;

/** A cut in the network, named by the firewall table that makes it. Cuts may overlap. */
public record Cut(String table) {}
