// An event loop that opens its input again and again.
void events(const char *input) {
  TRandom3 r(5);
  std::ofstream out("out");
  for (int i = 0; i < 40; i++) {
    std::unique_ptr<TFile> f(TFile::Open(input));
    TTreeReader t("Events", f.get());
    TTreeReaderArray<float> pt(t, "Jet_pt");
    double sum = 0;
    while (t.Next()) for (auto x : pt) for (int k = 0; k < 20000; k++) sum += x * r.Gaus(1, .1);
    out << std::hexfloat << sum << std::endl;
  }
}
