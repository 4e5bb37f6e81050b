// Fills one tree in an open file, whose bytes do not depend on the date.
void tree() {
  TFile f("out?reproducible=out", "RECREATE");
  TTree t("t", "t");
  TRandom3 r(1);
  float x[8];
  t.Branch("x", x, "x[8]/F");
  for (int i = 0; i < 1000000; i++) {
    for (auto &v : x) { v = 0; for (int k = 0; k < 120; k++) v += r.Gaus(); }
    t.Fill();
  }
  f.Write();
}
