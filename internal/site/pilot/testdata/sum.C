// Prints what wide.py printed, reading through ROOT's tree cache, which asks for many ranges at once.
void sum(const char *url) {
   std::unique_ptr<TFile> file(TFile::Open(url));
   auto tree = file->Get<TTree>("wide");
   std::vector<Int_t> values(12);
   tree->SetBranchStatus("*", false);
   tree->SetCacheSize(100000000);
   for (int i = 0; i < 12; i++) {
      TString name = Form("b%d", 25 * i);
      tree->SetBranchStatus(name, true);
      tree->SetBranchAddress(name, &values[i]);
      tree->AddBranchToCache(name);
   }
   tree->StopCacheLearningPhase();
   Long64_t total = 0;
   for (Long64_t entry = 0; entry < tree->GetEntries(); entry++) {
      tree->GetEntry(entry);
      for (auto value : values)
         total += value;
   }
   printf("%lld %lld\n", total, tree->GetEntries());
   fprintf(stderr, "%s, %d reads\n", file->ClassName(), file->GetReadCalls());
}
